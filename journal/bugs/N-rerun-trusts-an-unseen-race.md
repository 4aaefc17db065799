# A rerun begins from memory that a data race had changed

State: partly fixed

**How it showed.** By reasoning, and then in a test. Two offloaded goroutines race, and a global notes whether one saw the other's write. The service prints that only if a request is late, and then clears it.
Live, a late request prints `overlapped: true`. The same delay in a rerun prints `false`, since a replay runs each stretch by itself.

**Cause.** The race changed no event and no checkpoint, so the segment verifies. The recording is the same as that of a run in which the race did not take effect, and the rerun is true of that run.

**Fix.** A race that changes any event or checkpoint [makes the process absent](N-answers-from-raced-memory.md), and that page has the ways of proving that there was none, and why each fails.

**Left.** A race that changes neither is not in the rerun. The process is listed under `assumed`, and the verdict is given. Its reason used to be unconditional, and so could be false; it now states that there was no such race.
No rule does better from the record. The live run and the serial one have the same events and checkpoints, so a rule either refuses every process that offloaded, or is wrong in one of them. For a time this was a guess that only a declaration lifted; [offload-by-default.md](../offload-by-default.md) says why it no longer is.

**Tests.** `TestMemoryThatVerifiesAfterAnOffloadIsListedAndIsNoGuess` in `test/conformance`. `TestKnownIssueARerunLacksARaceThatLeftNoTrace` shows what is left.

**Later.** If the process is the story's, the verdict is no longer `confirmed`, and its headline gives the condition (`TestAPremiseAboutTheStorysOwnProcessLeavesAVerdictUnconfirmed`). A bystander's offload leaves the mark, or few verdicts of a busy fleet would have it.
