# On all cores, a process outruns a signal that it sends itself

State: fixed

**Found by** running each probe of `test/conformance` at the messages level and under a drill of 3 ms, beside its stock build.

**How it showed.** One that raised SIGTERM and then returned from `main` exited with 0.

**Cause.** The signal was left for the next poll, and then for a goroutine.

**Fix.** The thread that has sent a signal, or is about to exec, acts on the pending ones itself, as it does on one core.

**Again, once.** The sender stopped asking when no signal was pending. Another thread could by then have taken it, and not yet noted it, so the sender found nothing to act on. It now passes through the port's lock first. This cause was found by reading, after one failure on a crowded machine.

**Test.** `TestASignalToItselfEndsAProcessOnAllCoresAtOnce` in `test/conformance`

**Cost.** None.
