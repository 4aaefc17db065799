# SB10: a worker's disk condemns a large window

State: fixed

**Found by** a test of the workers.

**How it showed.** One bit flipped in the plan that a leader kept. Every `check` of that time then exited 5, "damaged".

**Cause.** A leader returned its failure as a result. So its worker discarded nothing, and for a large window the command took that as final.

**Fix.** A leader fails as any task does. Its worker discards what the task had used, and another leads. See [one rule for a failure on a worker](../one-rule-for-failure.md).

**Test.** `TestNoFailureOfAWorkerIsFinalOrUntold` in `internal/task`, with tasks that lead.

**Cost.** True damage to a large window is found by two leaders and then by the command, if that has the memory to plan it.
