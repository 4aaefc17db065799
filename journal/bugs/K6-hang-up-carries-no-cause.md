# K6: a hang-up carries no cause

State: fixed

**How it showed.** The effect of a close was stored before it, and `why` called the two concurrent.
**Cause.** Only writes had tags.
**Fix.** A close, a shutdown or an exit sends its time to the peer first, and the read that finds the end is stamped after it. The close counts as a way out of the record, so `why` says `unknown`. A process that is killed still sends nothing.
**Test.** `TestAHangUpOrdersItsEffects` in `test/conformance`
**Cost.** One more message for each close (reasoned).
**Checked.** Its case passes, and `why` denies none of its causes.
