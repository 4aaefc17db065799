# SB4: workers call sealed time open during a cut

State: fixed

**Found by** a test of the workers.

**How it showed.** The link between two clusters was cut, and the engineer reached both. `find` and `state` exited 3 and called sealed time "open". `history` found none of 9 events. `--local` answered all three.

**Cause.** A worker plans from what it can reach. Its refusal was final once a second worker had had it, and its partial plan was taken at once.

**Fix.** No worker's failure is final: the task runs last in the command's process. A worker that finds time wanting while it cannot read some group of recorders fails, and gives no plan or verdict (`Catalog.unreached`). See [one rule for a failure on a worker](../one-rule-for-failure.md).

**Test.** `TestNoFailureOfAWorkerIsFinalOrUntold` in `internal/task`; `TestAWorkerGivesNoVerdictOnTimeThatItCannotRead` in `internal/store/catalog`.

**Cost.** While a cluster is down for everyone, two workers try a history before the command's machine leads it. A true refusal is also met three times.
