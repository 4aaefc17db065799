# N: a RawSyscall that blocks holds up every goroutine

State: open

**Found by** a review of the journal.
**How it showed.** A raw `poll` of a pipe timed out, since the goroutine that would write to it could not run. In stock Go it ran on another thread. With no timeout the service would hang.
**Cause.** On one core the driver answers a raw call at once, on the thread that runs Go. On all cores it holds only its own thread.
**Tried.** No fix was written. A raw call promises not to enter the scheduler: its callers may be pinned, be between a fork and an exec, or have no stack to spare. Parking one would risk a crash in correct programs, to help those that block where Go says not to.
**Test.** `TestKnownIssueABlockingRawSyscallHoldsUpEveryGoroutine` in `test/conformance`.
**Cost.** None.
