# N-a-race-stops-the-whole-replay: a data race in one segment ends `replay` for every process

State: fixed

**How it shows.** One process diverges after it has offloaded. `replay` exits 4, rightly, but stops there. So `--logs` has only the first lines of the other processes, and no command verifies them.
**Cause.** Only a replay with an observer read the rest of such a segment from its log.
**Fix.** Every replay does so. One with no observer reports the earliest such divergence at its end. In the window that showed it, another process's log went from 12 lines to 651.
**Test.** `TestADataRaceCostsOnlyTheMemoryOfItsOwnSegment` in `test/conformance`.
