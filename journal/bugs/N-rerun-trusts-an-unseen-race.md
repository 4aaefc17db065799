# A rerun begins from memory that a data race had changed

State: partly fixed

**How it showed.** By reasoning, and then in a test. Two offloaded goroutines race, and a global notes whether one saw the other's write. The service prints that only if a request is late, and then clears it.
Live, a late request prints `overlapped: true`. The same delay in a rerun prints `false`, since a replay runs each stretch by itself.

**Cause.** The race changed no event and no checkpoint, so the segment verifies. The recording is the same as that of a run in which the race did not take effect, and the rerun is true of that run.

**What was done.** A rerun has a premise for the processes that leave their logs after they have offloaded in that segment. It is in `premises`, and a verdict's reason ends with it.
A race that changes any event or checkpoint [already makes the process absent](N-answers-from-raced-memory.md), and that page has the ways of proving that there was none, and why each fails.

**Rejected.** Calling each such verdict `inconclusive`. A service whose handlers compute offloads in nearly every segment, so it would never get a verdict, though it has no race.

**Test.** `TestKnownIssueARerunBeginsFromMemoryThatARaceHadChanged`, and for the premise `TestHandlersThatComputeAreOffloadedAndCanBeExamined`, in `test/conformance`.
