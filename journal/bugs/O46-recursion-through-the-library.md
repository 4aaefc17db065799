# O46: a recursion that branches only in a library method is never preempted

State: open

**Found by** a review of the journal.
**How it showed.** By reading. `io.TeeReader` calls a `Read` and a `Write`. If each of those calls it back once, and nothing on the way has a loop, no function has a tick.
**Cause.** The standard library is trusted to branch only through its own names and function values, since the rewriter has no types.
**Tried.** Every call of a method in the library was taken to lead anywhere. That passed the test, and took the library from 6,397 ticks to 12,378. It put them in small methods that only forward, which `TestTicks` forbids, since they would no longer be inlined. So it was not kept.
Left to try: let the watchdog interrupt Go code, as it does assembly.
**Test.** `TestKnownIssueARecursionThatBranchesInALibraryMethodHasNoTick` in `internal/instrument/rewrite`.
**Cost.** None.
