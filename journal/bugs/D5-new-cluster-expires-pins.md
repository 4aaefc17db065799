# D5: a new cluster expires older pins

State: fixed

**How it showed.** Once a cluster that was added after a pin had deleted anything, `pull` called the pinned window expired.
**Cause.** Each cluster's horizon counted for all time.
**Fix.** A horizon counts only from the cluster's first host on, for `pull`, `windows` and `pin add`. A pin that reaches into the future must still be repeated after a cluster is added; `pin list` shows which clusters hold it.
**Test.** `TestANewClusterExpiresOnlyItsOwnTime` in `catalog`
**Cost.** `pin add` reads the manifests first: one more round trip (reasoned).
