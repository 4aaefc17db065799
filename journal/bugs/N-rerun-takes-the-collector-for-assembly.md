# N: on a busy host, a verdict is inconclusive for "assembly" that the service does not have

State: fixed

**How it showed.** The page's tour twice got `inconclusive`, because a Larkspur service had "spent long in assembly".
**Cause.** Sixteen slices in a row with few preemption checks were taken for assembly. The garbage collector has no checks either, and on a busy host one cycle takes that many. A recording of 22 s at a load of 200 had 14 or more such runs.
Of five that were looked at with `state`, one was in a mark worker and four had no goroutine running, as between two turns of the collector.
**Fix.** The runtime marks a slice in which the collector worked, and those are not counted. They do not end a run either, so a goroutine in assembly is still found during a collection. A service that 0.5 built has no marks, and is judged as before.
**Wrong guesses.** A starved thread that decodes a large message; stolen time. Allowing 20 ms of any such slices was tried, and undone, since true assembly of that length can decide a race.
**Test.** `TestASlowCollectionIsNotTakenForAssembly` in `internal/rerun/simkernel`
