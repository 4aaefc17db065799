# O34: a large copy or allocation holds up every goroutine

State: partly fixed

**Found by** a review of the journal.
**How it showed.** One goroutine allocated 64 MB twenty times, and another measured the thread's CPU time between its own turns, in two runs. With `make` the longest gap was 1.5 to 2.1 ms. With `slices.Clone` gaps were about 7 ms, and the longest 66.
**Cause.** Clearing is cut into slices already, so most of it is the copy, and probably the page faults within it. `memmove` is assembly, and has no preemption check.
**A wrong guess.** That no caller lets `memmove` yield. It is true of the runtime, which copies pointers after it has run their write barriers. But compiled code calls it directly only for elements with no pointers, and from a point that has a stack map.
**Fix (KB59).** `memmove` looks at its return address for a copy of over 1 MiB. One from outside the runtime is made in parts of 256 KiB, with a preemption check between them, and backwards if it overlaps (`guest/runtime/reprise_copy.go`). So is the copy of a slice with no pointers that grows or is made from another.
**Rejected.** Rewriting `copy` and `append` in the source, which needs types and would change what escapes. A full tick between the parts, which could offload a goroutine in the middle of the runtime's own function.
**Left.** A slice of pointers, a conversion or concatenation of strings, and one long pass in the standard library's assembly are not cut. Each part of the first would need its own write barriers.
A mapped page that must come from the disk also holds the thread. The fault may come where no goroutine can park, and stock Go holds a processor for it too.
**Test.** `TestALongCopyLetsOtherGoroutinesRun` in `test/conformance`. What is left is `TestKnownIssueALongCopyOfPointersHoldsUpEveryGoroutine`.
**Cost.** One comparison in each `memmove`, and a look at about 3,000 functions' names as a recorded process starts.
