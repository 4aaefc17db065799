# SE6: a spin lock with a compiler directive hung the service

State: fixed

**Found by** a test of what runs inside a service.

**How it showed.** With `//go:norace` or `//go:nosplit` on its `Lock`, a service stopped for good within 40 requests.

**Cause.** Such functions got no ticks. The holder was preempted, and the next caller kept the one thread.

**Fix.** `//go:norace` does not forbid preemption, so it gets ordinary ticks. A `//go:nosplit` function may hold addresses on its stack as integers. Its loops count their own turns, and after 1,024 make a check from a spare stack, as a system call in assembly does. Its own stack stays in place and is scanned conservatively, so the process stays exact.
Leaving this to the watchdog was rejected: each contention would cost a quarter of a second, and exactness.

**Test.** `TestASpinInAFunctionWithADirectiveIsPreempted` in `test/conformance`, and `TestTicks`.

**Cost.** A `//go:nosplit` function with a loop is seldom inlined now, and a goroutine is not offloaded from inside one.
