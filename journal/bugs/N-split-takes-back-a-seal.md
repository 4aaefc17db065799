# N: a cluster that restarts with its clocks ahead takes back earlier seals

State: fixed

**How it showed.** Seed 2000021. A cluster was cut off, and restarted 110 s ahead. Time from before the restart, which had been shown as sealed, turned broken.
**Cause.** The hole for clusters that disagree ([S3](S3-clusters-that-disagree.md)) began at the last cut that the other clusters had seen. A reader that reaches both sides seals by later cuts, for as long as the link is cut.
**Fix.** A manifest lists the long steps that its cluster's cuts have made. If the first one since the cluster was last seen is as large as its lead, the hole begins there. Otherwise it begins where it did, since the clocks may have been wrong all along.
**Test.** `TestClustersThatDisagreeTakeBackNothingFromBeforeTheLeap` in `internal/seal`; `TestTheFleetChanges` in `test/simulation`
**Cost.** Format: a manifest grows by about 50 bytes for each outage of over 15 s (reasoned). Older manifests are read as before.
**Checked.** The test fails without the fix.
