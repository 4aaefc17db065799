# N: a RawSyscall that blocks holds up every goroutine

State: fixed

**Found by** a review of the journal.
**How it showed.** A raw `poll` of a pipe timed out, since the goroutine that would write to it could not run. In stock Go it ran on another thread. With no timeout the service would hang.
**Cause.** On one core the driver answers a raw call at once, on the thread that runs Go. On all cores it holds only its own thread.
**At first no fix was written.** A raw call promises not to enter the scheduler: its callers may be pinned, be between a fork and an exec, or have no stack to spare.
**Fix.** The runtime can see the first two. A call within a fork is still answered at once. Any other `RawSyscall` of a kind that can wait for others (`port.MayWaitForOthers`) parks its goroutine, as `Syscall` does.
For the third, the check is a small function that cannot move the stack, and that notes its bounds. The function that then makes the request may grow the stack, and moves the arguments that pointed there. So a caller needs no more stack than before, which the probe `nosplit` holds it to.
The standard library makes no raw call of those kinds outside a fork, so it needs no rule of its own.
**In a module's own assembly,** the stack can be neither grown nor unwound. The goroutine makes the call from a spare stack, while the collector scans its own conservatively (`guest/runtime/reprise_stub_wait.go`).
The watchdog's suspension was the model. But its spare stack is outside Go's memory, which would have sent a process to the messages level for each `read` in assembly. This one comes from the runtime's allocator, so the process stays exact.
**Some network libraries call `entersyscall` or `entersyscallblock` themselves.** By reading, the first held the thread, and the second gave the P to a second thread while the driver had no lock. On one thread both now do nothing, and the call parks (`TestACallThatAModuleAnnouncesHoldsUpOnlyItsGoroutine`).
**Under `procPin`** the call at first still held the thread, since a second P cannot be made without stopping the world. That was the wrong question. A pin promises only that no other goroutine is given the same *id*.
So the goroutine parks, and the one P goes by another id meanwhile (`guest/runtime/reprise_pins.go`). Once every id below `GOMAXPROCS` is held, the next such call holds the thread, as the last P would be held in stock Go.
A collection can run during that wait, where stock Go's would stop every goroutine until it ended. Making it wait was rejected: a goroutine that waits in a loop would put it off for ever. The process keeps to one thread until the call returns.
The tests that need to hold the thread now make their call as if within a fork.
**Tests.** `TestACallThatWaitsUnderProcPinHoldsUpOnlyItsGoroutine`, `TestARawCallThatWaitsHoldsUpOnlyItsGoroutine` and `TestACallThatWaitsInAssemblyHoldsUpOnlyItsGoroutine` in `test/conformance`.
