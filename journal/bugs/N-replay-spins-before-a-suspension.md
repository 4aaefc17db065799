# N-replay-spins-before-a-suspension: the replay of a segment that ends in an endless wait diverged

State: fixed

**Found by** the test of [O46](O46-recursion-through-the-library.md).

**How it showed.** `replay` exited 4 with "the process spun", at the last event before the watchdog interrupted a goroutine. The older tests of that waited in loops that gave up after some seconds, so their replays ended.

**Cause.** A replay confirms a segment's last event by the question that follows it. A goroutine that waits in assembly for another never asks one.

**Fix.** If the next segment begins with that interruption, the last answer carries `abi.Stay`. The process checks it against its question, and does not run on.

**Test.** `TestARecursionThroughTheLibraryLetsOtherGoroutinesRun` in `test/conformance`.

**Cost.** A part of a body that was read between that event and the wait is not shown. A window that ends within the quarter of a second before the interruption, and a binary that was built before this, still spin.
