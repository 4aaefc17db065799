# O34: a large copy or allocation holds up every goroutine

State: open

**Found by** a review of the journal.
**How it showed.** One goroutine allocated 64 MB twenty times, and another measured the thread's CPU time between its own turns, in two runs. With `make` the longest gap was 1.5 to 2.1 ms. With `slices.Clone` gaps were about 7 ms, and the longest 66.
**Cause.** Clearing is cut into slices already, so most of it is the copy, and probably the page faults within it. `memmove` is assembly, and has no preemption check.
**Tried.** No fix was written. The compiler and the runtime count on `memmove` not yielding: its callers hold pointers that the collector does not know of, and have run their write barriers beforehand. Stock Go cannot preempt it either, but has other threads.
**Test.** `TestKnownIssueALongCopyHoldsUpEveryGoroutine` in `test/conformance`.
**Cost.** None.
