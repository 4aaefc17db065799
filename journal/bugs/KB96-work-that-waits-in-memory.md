# KB96: a trace said nothing of work that waited in memory

State: fixed

**Found by** a review of [the evidence for a trace](../trace-evidence.md).
**How it showed.** Work that waited for over 5 s past its request, with no timer or goroutine to show it, was in no trace of an opened or a large window, and nothing said so.
**Cause.** Such work shows only as a later call that is nobody's, and a process was replayed only that far. A small pulled window was read whole, and did name those calls.
**Fix.** `trace` on a small opened window follows each of its processes throughout. On a large one the trace has a `limit`, which says that it did not. Nothing in the record shows such work before its call, so the only other remedy is to replay each process to the window's end, for every trace.
**Test.** `TestATraceFollowsItsProcessesThroughASmallWindowAndOtherwiseSaysThatItDoesNot`.
**Cost.** A trace on a small opened window replays up to 2 million events. A history's traces still fetch only what is certain to be needed.
