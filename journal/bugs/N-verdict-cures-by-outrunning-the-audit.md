# N: a delay that puts the damage after the audit is called a cure

State: partly fixed

**How it showed.** The first `explain` gave such a cause on three systems of three that its author had not seen. `rerun --symptom` said `cured` for the same delays.
**Cause.** An audit had to follow the delayed call, but the harmful write came later still, from a queue. And a `POST` that held the story's text was never taken for an audit.
**Fix.** A control delays the audit as much as the change, and must still find nothing. A method's name can mark an audit. A sweep must follow the story's last event. `explain` drops such a candidate, and searches on.
**Limit.** Nothing recorded tells a request that only looks from a rival that writes. One with the story's text and no telling name is taken for a rival, as a cancellation that overtakes its order is. If it is in truth an audit, `cured` and its cause mislead.
**Test.** `TestPuttingTheDamageAfterTheAuditIsNoCure` in `test/verdicts`; `TestTheSearchGoesOnAfterADelayThatOnlyHidesTheSymptom` in `internal/query/explain`; `TestKnownIssueAnAuditWithNoTellingNameMustRunAgain` in `internal/query/verdict`
