# SH5: an epoch that fits nowhere is fetched by every worker

State: fixed

**Found by** a test of the workers.

**How it showed.** The caches had expired, and no machine had the memory for an epoch. `replay` refused only after each of six workers had fetched it twice, and the command once.

**Cause.** Memory was compared after the fetch. A dealer knew no worker's memory, and the command led again after its leader had failed.

**Fix.** Workers report their free memory. A task has a need, from its first refusal (`task.NoRoom`), and goes only where that fits. The need reaches the command, which leads only if it has that much itself. See [one rule for a failure on a worker](../one-rule-for-failure.md).

**Test.** `TestATaskThatFitsNowhereIsGivenToOneWorkerAtMost` in `internal/task`.

**Cost.** One worker still fetches the epoch, to learn the need. A task of the first round now asks for two frames of each segment before it fetches anything, which is a round trip within its cluster.

**Tried.** Refusing from the plan, by a least size of 8 MiB for each process. In the case no worker then read over 1 MB, and the refusal took 7 s. It was taken out. A plan has no image's size, so the figure in the refusal was not the need, and a machine chosen by it could be refused in turn. At full size it is 19 GB of a true 60 to 160, so it would seldom refuse. The case also failed with it: it counts the machines that read over half as much as the one that read most, and three had read about 1 MB.
