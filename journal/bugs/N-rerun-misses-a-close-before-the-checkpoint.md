# N-rerun-misses-a-close-before-the-checkpoint: in a rerun, writes never fail on a connection that was closed before the checkpoint

State: fixed

**How it showed.** About one run in twenty of [F17](F17-write-after-close.md)'s shipper lost every line after a delay of 1 µs, and listed its collector as unanswered. 0.3.0 does the same with that window.
**Cause.** The collector had closed the connection just before its checkpoint, so the shipper's end had no other end in the logs, and was taken for one to an outside server that never closes.
**Fix.** If the tags name a simulated process that lacks the connection, and a recorded write on it failed, the first write is lost and later ones fail.
**Test.** `TestAWriteFailsIfThePeerClosedBeforeItsCheckpoint` in `internal/rerun/simkernel`
**Cost.** None.
**Checked.** Streams that close every few seconds, with a checkpoint every two, were rerun in three windows, and no stream went on past its close. No close was staged just before a checkpoint. F17 passes.
