# QS10: a proxy may refuse a request that a rerun delivers

State: fixed

**Found by** an independent test of the fixes to reruns and scratch copies.

**How it showed.** nginx with `max_conns=1` stood between outside clients and a service. A delayed request overlapped the next, which live got 502 and never arrived. In a confirmed verdict it arrived.

**Cause.** Outside requests arrive as recorded, however many are under way. Between recorded services, the control in `simkernel/queues.go` tries only a queue.

**Why it is open.** There was no time for an attempt. A guess at every new overlap would cover most races, so it needs evidence of a proxy, and a control that refuses.

**Test.** `TestKnownIssueAProxyMayRefuseARequestTooMany` shows it of a proxy between recorded services. The outside client has no test of its own.

**Later, by [making a guess of every premise](../premises.md).** More requests at once than the recording shows, or than `max_connections` declares, are a guess, and the control that queued them is deleted. A declared proxy that no recorded process dials is held against every request from the outside. An undeclared one is an outside client, which sends what it sent. Tests: `TestAVerdictHoldsWhateverAProxyHides` and `TestAProxyInFrontOfTheFleetHasLimitsToo`.
