# SH5: an epoch that fits nowhere is fetched by every worker

State: fixed

**Found by** a test of the workers.

**How it showed.** The caches had expired, and no machine had the memory for an epoch. `replay` refused only after each of six workers had fetched it twice, and the command once.

**Cause.** Memory was compared after the fetch. A dealer knew no worker's memory, and the command led again after its leader had failed.

**Fix.** Workers report their free memory. A task has a need, from its plan or from the first refusal (`task.NoRoom`), and goes only where that fits. The need reaches the command, which leads only if it has that much itself. See [one rule for a failure on a worker](../one-rule-for-failure.md).

**Test.** `TestATaskThatFitsNowhereIsGivenToOneWorkerAtMost` in `internal/task`.

**Cost.** A plan has no image's size, so one worker may still fetch the epoch to learn the need.
