# O46: a recursion that branches only in a library method is never preempted

State: partly fixed

**Found by** a review of the journal.
**How it showed.** By reading. `io.TeeReader` calls a `Read` and a `Write`. If each of those calls it back once, and nothing on the way has a loop, no function has a tick.
**Cause.** The standard library is trusted to branch only through its own names and function values, since the rewriter has no types.
**Tried.** Every call of a method in the library was taken to lead anywhere. That passed the test, and took the library from 6,397 ticks to 12,378. It put them in small methods that only forward, which `TestTicks` forbids, since they would no longer be inlined. So it was not kept.
**Fix.** The watchdog [interrupts Go code as it does assembly](N-assembly-loop-holds-the-thread.md), at an instruction where stock Go's own signal could, and never in the runtime. Go code with no tick is one pass, one descent, or a recursion that branches.
Only the last keeps returning, so a signal counts towards the 0.1 s if the stack is shallower than at the one before. The others get 10 s, as assembly that computes does.
The test then found that [the replay of such a segment never ended](N-replay-spins-before-a-suspension.md).
**Test.** `TestARecursionThroughTheLibraryLetsOtherGoroutinesRun` in `test/conformance`. `TestKnownIssueARecursionThatBranchesInALibraryMethodHasNoTick` shows what is left.
**Cost.** The others wait for about 0.4 s before their first turn, and the process is at the messages level until the recursion has ended. So this ends the hang, and does not keep to 2 ms.
