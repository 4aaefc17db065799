# SB2: workers drop all logs after a data race

State: fixed

**Found by** a test of the workers.

**How it showed.** A data race took effect once. `replay --logs` on workers had 16 to 23 lines of each process, where a pull had 134, and did not say so.

**Cause.** A pulled replay keeps a divergence that follows an offload apart, and goes on writing output. A dealt replay had one divergence, and its output stopped there.

**Fix.** A task returns its earliest divergence, and its earliest that is no data race. Only the second ends the output. With `--logs`, every task that has raced before that is repeated, for its output.

**Test.** `TestADataRaceStopsNoOutputOfADealtReplay` in `internal/replay`.

**Cost.** With `--logs`, each task that races is replayed twice.
