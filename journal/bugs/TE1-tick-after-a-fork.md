# TE1: a tick crashed the child of a service's own fork

State: fixed

**Found by** a test of the fix of [SE6](SE6-spin-with-a-directive-hangs.md). No release had it.

**How it showed.** A service forked as package syscall does, in a `//go:norace` function with a loop. Its children died of "stack growth after fork".

**Cause.** That fix gave such functions ordinary ticks. The wrong guess was that one which may grow its stack cannot run after a fork: its own check comes before the fork.

**Fix.** They get the ticks of `//go:nosplit`, which check no stack, and do nothing in a child or while the thread is held.

**Test.** `TestALoopMayFollowAFork` in `test/conformance`.

**Cost.** As for SE6.
