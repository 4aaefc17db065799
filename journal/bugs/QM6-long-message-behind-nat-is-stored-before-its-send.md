# QM6: behind NAT, a long message was stored before its send

State: fixed

**Found by** an independent test of the core.
**How it showed.** With SNAT, DNAT and a lopsided link to the recorders, half of the writes that were longer than the reader's buffer were stored after their reads.
**Cause.** Two ends were joined by a whole read that equalled a whole write. The probes, which are summed across reads, only doubted a peer.
**Fix.** A probe of at least 16 bytes that one unpaired end wrote, and one read, now joins them too. As before, every digest must agree, and that gives order and no link. All 131 deliveries of the same run follow their sends.
**Test.** `TestAWriteThatIsReadInPartsIsOrderedBehindNAT` in `internal/query/inspect`
**Cost.** One more pass over the logs with outside servers, if there are outside clients too, and two over those with such connections (reasoned).
