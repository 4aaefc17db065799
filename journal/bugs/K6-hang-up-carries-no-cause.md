# K6: a hang-up carries no cause

State: partly fixed

**How it showed.** The effect of a close was stored before it, and `why` called the two concurrent.
**Cause.** Only writes had tags.
**Fix.** A close, a shutdown or an exit sends its time to the peer first, and the read that finds the end is stamped after it. The close counts as a way out of the record, so `why` says `unknown`. A process that is killed sends nothing, so its peer stamps the end by the fastest clock that recent tags have shown. That is an estimate, and there is none if the process had written nothing.
**Test.** `TestAHangUpOrdersItsEffects`, `TestAnUnannouncedEndIsStampedByThePeersClock` and `TestKnownIssueAKilledProcessAnnouncesNoHangUp` in `test/conformance`
**Cost.** One more message for each close (reasoned).
**Checked.** Its case passes, and `why` denies none of its causes.
**Checked.** A client that was a second ahead was killed, and the effect was stored before its cause. The estimate above was added for that.
