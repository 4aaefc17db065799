# N: a job that moves by less than its producer's delay is taken for an audit

State: fixed

**How it showed.** A real cure was `inconclusive`, once, where only the recording had to dial the store; see [premises.md](../premises.md). The symptom was raised by a job from a queue, which had moved with its delayed producer.
**Cause.** `noteAudit` takes a request to have stayed unless it moved by the delay, less 2 ms. One that stayed may be an audit, so a control must delay it too. A control cannot delay a copy's answer.
**Why it is open.** A wider margin would also excuse an audit that moved only part of the way, and so confirm a false cure. The job's producer would have to decide it, and not its time.
**Test.** `TestKnownIssueAJobThatMovesALittleLessThanItsDelayIsNoAudit` in `internal/query/verdict`. Under a delay of 100 ms, a job that moves by 100 needs no control, and one that moves by 95 does.
It shows that choice in a scripted log with no queue, and not the control's failure. A fix that follows the producer must add one to the script.

**Fix.** The producer decides (`comesOf`). A request that the delayed work itself sent cannot overtake that work, however far it moves. `TestAJobOfTheDelayedRequestIsNoAudit` replaces the expected failure, and still demands the control for a job with no known producer.
