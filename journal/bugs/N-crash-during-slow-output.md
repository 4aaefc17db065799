# N-crash-during-slow-output: a panic, an exit or a println during slow output makes a hole

State: fixed

**How it showed.** Caused by the fix of [N-slow-output-file](N-slow-output-file.md), and never released. Four goroutines logged to a file on ext4 whose lock another process held half the time.
5 of 15 panics and 3 of 15 exits were in a hole, as were 13 of 15 runs that used `println`; 0.3.0 replayed all. A busy machine, or a loop of syncs, made none in 90 runs.
**Cause.** A blocked write is recorded when its goroutine collects it. None of the three can let that goroutine run first.
**Fix.** The runtime collects those writes first, in order, on their goroutines' behalf (`reprise_prints.go`), and the driver waits for each. A rerun that avoids the exit ends them at the time of the exit.
**Test.** `TestAnExitOrAPrintlnDuringSlowOutputReplays` in `test/conformance`; `TestASlowPrintThatAnExitCollectedEndsInARerun` in `internal/rerun/simkernel`; `TestAnExitThatLeavesASlowPrintIsInAHole` in `internal/shim/live`
**Cost.** An exit, a panic or a `println` waits for the blocked writes to both streams, and every goroutine waits with it, as in 0.3.0. The Pending record of such a write has the flag `Dry`.
In the same trial, every run replayed just the lines that the file held.
**Checked.** The first test could release the file before the exit began, and then showed nothing. Its program now lets no poll in between, and the test requires all three writes to be collected early.
