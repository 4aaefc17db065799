# N: taking a cluster out of the config stops every reader for good

State: fixed

**How it showed.** Once a cluster that had had a host was taken out of the config, as docs/storage.md advises for one that is gone, `status`, `windows` and `pull` failed, for all time.
**Cause.** The fix of D2 refused a config that lacks any cluster in the manifests, and manifests only grow.
**Fix.** A manifest notes when each other cluster was last in a recorder's config. A reader that lacks one is refused while that is recent. Afterwards only the time that may need it is refused: from its first host until it left the config, or until a run-up after its last cut if that is later.
**Test.** `TestAClusterCanBeTakenOutOfTheConfig` in `catalog`
**Cost.** Format: one number for each other cluster in a manifest. Readers are refused for about 20 s after the last recorder has the new config, and no window can be pulled of the run-up (15 minutes) after the cluster's last cut (reasoned).
