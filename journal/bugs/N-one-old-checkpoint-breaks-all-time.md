# N: one process that takes no checkpoint breaks all time after 15 minutes

State: fixed

**How it showed.** A service with a heap of 64 MB and no `userfaultfd` took no checkpoint after its first. From the fifteenth minute on, no window of the fleet could be pulled.
**Cause.** A run-up was limited to 15 minutes, since retention keeps no more, and one segment that could not be replayed blocked the time for all.
**Fix.** Its cluster publishes a longer run-up, which verdicts and retention already followed. A window holds only what it needs of the old epoch.
At first a verdict then read every host's summaries since that checkpoint, so the run-up was limited to 15 minutes above 128 hosts. Recorders now index summaries by host, and that segment is [judged apart](../verdicts.md#a-process-with-no-recent-checkpoint). The limit is 16 hours in a fleet of any size.
**Test.** `TestAProcessWithNoRecentCheckpointStaysExact` and `TestBeyondTheLongestRunUpOnlyThatProcessIsMissing` in `internal/seal`; `TestAnOverdueProcessNeedsOnlyItsOwnHostAndItsOwnEpoch` and `TestAnOverdueProcessIsSpoiledByItsPast` in `internal/store/catalog`.
