# K11: a recursion through a function value is never preempted

State: fixed

**How it showed.** A search with a budget of 50 ms ran for ever, since its timer never fired, and ignored SIGTERM.
**Cause.** Ticks went only into recursions that could be followed by name within one package.
**Fix.** A call whose target cannot be told by name (a function value, a method, another package) is taken to lead back to any function. So each function with two such calls gets a tick, and function
literals do too. In the standard library only function values count that way; its methods are still matched by name. A timer that forces a preemption was rejected, since it would need a hole.
**Test.** `TestTicks` in `internal/instrument/rewrite`; `TestAWaitHoldsUpOnlyItsGoroutineAndReplays` (`recursion`) in `test/conformance`
**Cost.** Most functions outside the standard library that make two calls now have a tick: a load and a branch, 2 ns when recorded, and some are no longer inlined.
Measured with `testdata/programs/ticks`, best of four on a busy machine: protobuf 2% slower, flate 7%, sort 8%, JSON and regexp within the noise.
**Checked.** Recursions through `defer`, a generic function, an iterator and `reflect` were all preempted. The change to `TestTicks` is as strict: the old row is kept for the library, and the new behaviour has rows of its own.
