# One slow reply put every later job from Redis in doubt

State: fixed

An independent test of the fix for [QK6](QK6-blpop-after-the-reply.md), which caused it, found it. A worker asked twice with `BLPOP` for one job's reply. The calls of all its later jobs were only uncertain, and the reply's trace listed them.

**Cause.** A reply's list ended with its job only if it had been asked exactly once.

**Fix.** It also ends if it was asked only within that job, however often, and the worker's loop goes on.
Leaving empty polls out of the count would be simpler, but would then drop the job of a worker that had been idle.

**Test.** `TestAReplyThatIsPolledForEndsWithItsJob`. `TestAListThatWasIdleStillHasTheJobInHand` guards the other side.

**Cost.** The next job is still uncertain if the replay ends before its worker asks for another.
