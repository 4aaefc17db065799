# KB77: a bystander's first miss in memcached spoiled a verdict

State: fixed

**Found by** a test of verdicts on ordinary systems.
**How it showed.** Eight verdicts of one recording were `inconclusive`, and were told to declare `no_expiry` for a key that had a time to live.
**Cause.** The recorded request had met a stall, which the rerun's just missed. So it was more than 50 ms early, and was not kept back until its key is known to be absent.
**Fix.** Recorded stalls do not count towards those 50 ms. The remedy also names a window that begins earlier.
**Tried,** on paper. A declared least time to live says nothing of a key that was set before the window.
**Test.** `TestABystandersMissMayBeEarlyByARecordedStall`.
**Cost.** None. A request that the change itself makes much earlier is still a guess, rightly.
