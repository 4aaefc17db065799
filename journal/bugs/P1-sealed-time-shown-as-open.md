# P1: sealed time is shown as open while the first cluster is away

State: fixed

**How it showed.** With the first cluster's recorders stopped, `windows` called the whole recording open again.

**Cause.** The note that a span was found sealed was stored in the first cluster that took it, and in no other.

**Fix.** The recorder that signs a seal (S6) stores it in every cluster that it can reach.

**Test.** `TestEveryClusterKnowsWhatWasSealed` in `internal/store/catalog`

**Cost.** One small write to each cluster for each new seal (reasoned).

**Checked.** By reading, its case, and 30 runs of its tests on a loaded machine. Nothing was found.
