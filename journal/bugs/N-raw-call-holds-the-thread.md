# N: a RawSyscall that blocks holds up every goroutine

State: partly fixed

**Found by** a review of the journal.
**How it showed.** A raw `poll` of a pipe timed out, since the goroutine that would write to it could not run. In stock Go it ran on another thread. With no timeout the service would hang.
**Cause.** On one core the driver answers a raw call at once, on the thread that runs Go. On all cores it holds only its own thread.
**At first no fix was written.** A raw call promises not to enter the scheduler: its callers may be pinned, be between a fork and an exec, or have no stack to spare.
**Fix.** The runtime can see the first two, and a call of theirs is still answered at once. Any other `RawSyscall` of a kind that can wait for others (`port.MayWaitForOthers`) parks its goroutine, as `Syscall` does.
For the third, the check is a small function that cannot move the stack, and that notes its bounds. The function that then makes the request may grow the stack, and moves the arguments that pointed there. So a caller needs no more stack than before, which the probe `nosplit` holds it to.
The standard library makes no raw call of those kinds outside a fork, so it needs no rule of its own.
**Not covered.** A pinned goroutine, and the instruction in a module's own assembly, still hold the thread for as long as their call waits. Neither can be parked. The tests that used a raw call to hold the thread now pin their goroutine.
`TestKnownIssueAWaitThatCannotBeParkedHoldsUpEveryGoroutine` shows both.
**Test.** `TestARawCallThatWaitsHoldsUpOnlyItsGoroutine` in `test/conformance`.
