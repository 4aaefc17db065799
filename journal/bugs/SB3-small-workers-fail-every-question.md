# SB3: workers that lack memory fail every question

State: fixed

**Found by** a test of the workers.

**How it showed.** Both workers lacked memory. `history`, `find`, `events`, `state`, `step` and `export` exited 1, and only `replay` fell back on the command's machine.

**Cause.** Only a replay's batch marked its errors as the machine's. Any other error was final on a second worker.

**Fix.** As for SB4, which also covers a sandbox that is killed and a processor that lacks a feature. See [one rule for a failure on a worker](../one-rule-for-failure.md).

**Test.** `TestNoFailureOfAWorkerIsFinalOrUntold` in `internal/task`.

**Cost.** None.
