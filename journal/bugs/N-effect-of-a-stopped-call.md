# N: an effect of a system call is stored before it, if its process was stopped in that call

State: fixed

**How it showed.** In a staged log, a process was stopped for 10 s in the `flock` that released a lock. Another took the lock meanwhile. Its events were stored before the release with no mark, and `why` said `concurrent`.
**Cause.** Such a call is recorded when it returns, and a stop takes effect just before that. Only ways out that were stamped within 250 ms of a return counted as its possible causes.
**Fix.** A way out that ends over 50 ms after the event before it counts from that event on. What others learned from outside meanwhile is `order_uncertain`, and `why` says `unknown`. The log is the same if the process was stopped just before the call, so no order is right for both.
**Test.** `TestAnEffectOfACallThatWasStoppedIsMarked` and `TestRandomExecutions` in `internal/query/inspect`
**Cost.** Marking decodes the logs once more (reasoned).
**Checked.** Real processes passed a token through files and answered an outside client, while they and their agents were stopped at random: on one clock, on two time namespaces, and as built by 0.3. No step of 70,000 was out of order and unmarked. [A call that is never recorded](N-a-call-that-is-never-recorded.md) was missed, and is fixed.
