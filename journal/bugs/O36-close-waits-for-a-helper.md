# O36: a close at the start of a checkpoint waits for the helper

State: partly fixed

**Found by** an independent reading of the journal.
**How it showed.** By reading [L14](L14-checkpoint-holds-descriptors.md): any `close` held every goroutine until the checkpoint's helper got a core, and for 2 s if the helper had been killed or stopped.
**Cause.** The wait made no difference between descriptors, and did not look at the helper.
**Fix.** Closing a TCP connection does not wait, since it frees no port or lock. The wait for any other descriptor ends when the helper dies, and a helper that has been stopped is continued.
**Rejected.** Killing a slow helper does not help: it needs a core to drop its descriptors either way, and the image is lost.
**Tests.** `TestClosingAConnectionDoesNotWaitForACheckpointsHelper` and `TestNoCloseWaitsForAWriterThatIsStoppedOrKilled` in `internal/shim/live`.
**Cost.** A peer sees the end of that connection when the helper runs, as before.

**A copier (KB57).** It shares the process's table of descriptors until it first runs, so until then nothing needs waiting for. A close now bars it from taking its copies, for that one question (`shim/live/helper_files.go`). A close waits only if the copier is between taking them and closing them, which is two calls in a row. `TestACloseDoesNotWaitForACopierThatHasYetToRun` shows it, and `TestACheckpointHoldsNoPortOrLockThatIsClosed` that no port is held.

**Left.** A fork's child has its copies from the start. With `CLONE_FILES` it would not, but it would then keep all the service's connections and locks open if the service were killed before it ran, those opened since the fork too. So closing a file, a listener or a Unix socket still waits for such a child if it lacks a core, or else the service could find its own port or lock taken. `TestKnownIssueClosingAUnixSocketWaitsForACheckpointsHelper` shows it.
Parking only the closing goroutine was considered, and not built. The helper waits because no core is free, and the thread's sleep is what gives it one; if other goroutines ran meanwhile, the close would take longer still.
