# SH1: a lost host has the fleet replayed in one task

State: fixed

**Found by** a test of large fleets on one machine.

**How it showed.** One host was lost, and it ran a service that all call. `replay` then ran all 60 processes at once on one worker, in 550 MB. At 2,400 processes that task took 20 GB, and a whole replay stuck at 99.98% (KB28).

**Cause.** Every sender of a segment with no frames was put in that segment's task. The closure was written three times: for a replay, for a history and for a lazy window.

**Fix.** `replay.Rebuilder` replays each sender that has its frames in a task of its own, and makes frames of the bytes that the reader had read. They are stored for later commands. All three use it. See [rebuilding reads](../rebuilding-reads.md).

**Test.** `TestATaskHasOnlyTheSendersThatLackFrames` and `TestALazyWindowOfALostHostHoldsNoSenderAndTheSecondReplaysNone` in `internal/replay`.

**Cost.** A whole replay runs those senders twice. With 60 processes it ran 4 at once, in 209 MB. It has not been run at 2,400.
