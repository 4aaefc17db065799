# N-assembly-loop-holds-the-thread: a loop in assembly holds up every other goroutine

State: open

**How it showed.** A goroutine that spun in assembly until another set a word never saw it set. The stock build did at once. Nothing false is recorded: the replay does the same.
**Cause.** Go runs on one thread, and is [preempted only at ticks](../preemption.md), which assembly lacks. Stock Go cannot preempt assembly either, but has other threads; it too hangs on one core, or if a collection must stop the world before the store.
**Tried.** No fix has been written, since none that was found is small and safe. A tick at each backward jump is unsafe: assembly declares no pointers in registers, so a collection or a move of its stack would corrupt it, and it may have no stack to spare. Go's own asynchronous preemption would save the registers and scan them, but Go does not use it in assembly, which may have moved the stack pointer or hold a pointer past its object; it could be offered at `PAUSE` alone, which marks a wait, though the test's loop has none. Left to try: that; or let a watchdog open a hole and start a second thread for the other goroutines, as [outgrowing](../outgrowing.md) does. That now needs the world stopped, which this goroutine prevents, and the runtime's state for one thread is not safe to share until it has.
**Test.** `TestKnownIssueALoopInAssemblyLetsOtherGoroutinesRun` in `test/conformance`
**Cost.** None.
