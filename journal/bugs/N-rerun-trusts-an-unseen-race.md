# A rerun begins from memory that a data race had changed

State: fixed

**How it showed.** By reasoning, and then in a test. Two offloaded goroutines race, and a global notes whether one saw the other's write. The service prints that only if a request is late, and then clears it.
Live, a late request prints `overlapped: true`. The same delay in a rerun prints `false`, since a replay runs each stretch by itself.

**Cause.** The race changed no event and no checkpoint, so the segment verifies. The recording is the same as that of a run in which the race did not take effect, and the rerun is true of that run.

**Fix.** The memory of a process that leaves its log after it has offloaded in that segment is a guess, unless the file of `--scratch` lists its service under `no_data_races`.
A process that stays on its log needs nothing. A race that changes any event or checkpoint [already makes the process absent](N-answers-from-raced-memory.md), and that page has the ways of proving that there was none, and why each fails.

**Rejected.** Stating it as a condition of a confirmed verdict, which we did at first. A script reads `confirmed`, and not the reason. A service that computes now needs one line, which its owner can write if its tests run under the race detector.

**If offload is to be on by default.** Every service that computes would then need that line before a change that reaches it gets a verdict. None of these has been tried:

| Option | What it costs |
|---|---|
| `reprise build` or the topology carries the declaration | It is written once, but is still the owner's word |
| A control that replays each stretch at its start, and not its end | Evidence and no proof, since two reads with a write between them agree in both orders |
| A proof by page protection, only for the stretches between the checkpoint and the change | A hot loop that shares a page is single-stepped |
| Confirm the verdict, and state the condition | A false verdict for a program that has a data race, which Go leaves undefined anyway |

**Test.** `TestMemoryThatARaceMayHaveChangedIsAGuessUnlessNoneIsDeclared` in `test/conformance`.
