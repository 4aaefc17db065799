# L15: children with Pdeathsig are killed when an overload ends

State: fixed

**How it showed.** Helpers that were started while the process had all cores died when it returned to one.
**Cause.** Returning ends every thread but the first, and Linux sends `Pdeathsig` when the thread that started a child ends.
**Fix.** A child with `Pdeathsig` is started by the goroutine that keeps the first thread. While a standby thread runs Go, children are started on a private thread that lasts.
**Test.** `TestChildrenOutliveTheReturnToOneThread` in `test/conformance`
**Cost.** Starting such a child on all cores waits up to 1 ms more. Reasoned.
**Checked.** No child died in turns of 20 and 50 ms on all cores. The sleeping standby [leaked threads](N-children-leak-threads.md), and is replaced.
