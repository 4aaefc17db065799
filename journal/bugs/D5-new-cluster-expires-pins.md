# D5: a new cluster expires older pins

State: fixed

**How it showed.** Once a cluster that was added after a pin had deleted anything, `pull` called the pinned window expired.
**Cause.** Each cluster's horizon counted for all time.
**Fix.** A horizon counts only from the cluster's first host on, for `pull`, `windows` and `pin add`. A new cluster copies the others' pins at each sweep, until it first deletes anything, since one may reach into its time.
**Test.** `TestANewClusterExpiresOnlyItsOwnTime` in `catalog`, `TestANewClusterHoldsThePinsThatWereMadeBeforeIt` in `recorder`
**Cost.** `pin add` reads the manifests first: one more round trip (reasoned).
**Checked.** A pin into the future did not cover a cluster that was added later. Fixed as above.
