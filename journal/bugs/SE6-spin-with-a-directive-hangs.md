# SE6: a spin lock with a compiler directive hung the service

State: fixed

**Found by** a test of what runs inside a service.

**How it showed.** With `//go:norace` or `//go:nosplit` on its `Lock`, a service stopped for good within 40 requests.

**Cause.** Such functions got no ticks. The holder was preempted, and the next caller kept the one thread.

**Fix.** A `//go:nosplit` function may hold addresses on its stack as integers, and a `//go:norace` one may go on after a fork. Their loops count their own turns, and after 1,024 make a check from a spare stack, as a system call in assembly does. Their own stack stays in place and is scanned conservatively, so the process stays exact.
The first fix gave `//go:norace` ordinary ticks, which [crashed the children of a sandbox](TE1-tick-after-a-fork.md).
Leaving this to the watchdog was rejected: each contention would cost a quarter of a second, and exactness.

**Test.** `TestASpinInAFunctionWithADirectiveIsPreempted` in `test/conformance`, and `TestTicks`.

**Cost.** Such a function with a loop is seldom inlined now, and a goroutine is not offloaded from inside one.
