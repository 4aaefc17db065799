# N: a delay that puts the damage after the audit is called a cure

State: fixed

**How it showed.** The first `explain` gave such a cause on three systems of three that its author had not seen. `rerun --symptom` said `cured` for the same delays.
**Cause.** An audit had to follow the delayed call, but the harmful write came later still, from a queue. And a `POST` that held the story's text was never taken for an audit.
**Fix.** A control delays the audit as much as the change, and must still find nothing. A method's name can mark an audit. A sweep must follow the story's last event. `explain` drops such a candidate, and searches on.
Later the default was reversed: a request of another method that begins after the delayed calls have ended may be an audit, whatever its name. So a cure that lets such a rival go first is now `inconclusive`.
**Limit.** Nothing recorded tells a request that only looks from one that writes. The first request that holds the story's text is still taken for a rival. Without that exception, a parcel that misses its ship (H11) has no cure, and its log has the same shape as a tally that alone names its hall.
**Test.** `TestAnAuditWithNoTellingNameMustRunAgain`; `TestPuttingTheDamageAfterTheAuditIsNoCure` in `test/verdicts`; `TestTheSearchGoesOnAfterADelayThatOnlyHidesTheSymptom` in `internal/query/explain`; `TestKnownIssueAnAuditThatAloneHoldsTheStorysTextMustRunAgain` in `internal/query/verdict`

**Later, by [making a guess of every premise](../premises.md).** The exception for the story's first request is deleted. The parcel that misses its ship is now `inconclusive` with `observed: cured`, and a lead of `explain`. Tests: `TestAnAuditWithNoTellingNameMustRunAgain` and `TestADelayPastTheRequestThatRaisedTheSymptomIsOnlyALead`.

**The exception is back, for another reason.** Everything in that case is recorded, so there is one world, and in it the symptom of that story is gone live. A verdict is about the story that `--about` names. If that begins with the request which raised the symptom, it has no earlier work to audit, and the reason says that the verdict is of it alone.
Once the story's text is in the delayed request too, the verdict is `inconclusive` as before. Test: `TestADelayPastTheRequestThatRaisedTheSymptomCuresOnlyTheStoryThatThisBegins`.
