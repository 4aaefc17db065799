# SB1: a long replay hides a divergence

State: fixed

**Found by** a test of the workers.

**How it showed.** One bit flipped in a process that a worker was replaying. In a window of 90 s, `replay` said "Exact" and nothing else. In one of 30 s it named the worker and the event.

**Cause.** The head start kept a task's outcomes only if it had not diverged, and dropped the divergence. The segment was replayed again, and was exact. Reading found four more paths that dropped one: a repeat that had no frames, `merge`, a verdict that was another divergence, and the second replay of a long window, whose "exact" replaced a divergence that two machines had had.

**Fix.** `replay/suspects.go` keeps every divergence that any task has returned, and decides at the end which were not repeated. Their segments avoid that worker. A verdict that has diverged lists them too, `merge` joins the lists, and a second replay can only choose another divergence. Each worker's first is also said on stderr at once, since the leader may fail before it reports. So is any other failure of a head start, such as a process that died once.

**Test.** `TestAHeadStartsDivergenceIsReported`, `TestADivergenceIsReportedThoughItsRepeatHasNoFrames` and `TestNeitherAMergeNorASecondReplayDropsADivergence` in `internal/replay`.

**Cost.** None for an exact replay.
