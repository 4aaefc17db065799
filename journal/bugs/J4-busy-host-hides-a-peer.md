# J4: a busy host hides an unknown peer

State: fixed

**Found by** an independent test of hosts on separate networks.

**How it showed.** One process made 15,000 short connections to a recorded server through DNAT. Another process of that host was calling a machine that had not enrolled, and that time was then sealed.

**Cause.** A connection was known by its client's host and port alone, over all the summaries that were read. Linux uses one port towards many destinations, and has about 14,000 for that.

**Fix.** A summary now gives each connection's protocol, when it was opened and first answered, and since when its reader had waited. An accepted end pairs with a dialled one only if all of those agree, to within the 5 s by which stamps may differ.
If a connection to another address explains that end at least as well, it counts only where each has an end of its own, or the address has led to a recorded process beyond doubt.
The first version of this refused sound time: with two translated addresses for one server, Linux replaces a client's port that it still tracks, and the old rule had paired those by accident. Such a connection now pairs with an accepted end from its host that nothing else explains, if a tenth of its address's connections have ends with equal first bytes or times. One match was tried as enough, and a busy client that was not recorded then hid the peer again.
A second test found two more faults. An address with one unenrolled backend among several was excused by an end that was plainly another connection's, which now counts for nothing. And a server's datagrams are not listed, so a client that reads them is paired by any request since its socket was opened.

| Rejected | Why |
|---|---|
| Require equal first bytes | One end digests a write and the other a read, which the kernel may split or join. All gRPC clients begin alike. |
| Require only that the traffic overlaps in time | A paused or slow reader would be an unknown peer, and at 1,500 connections a second most ports overlap with something. |
| Compare byte counts | One hole in the server's log would leave a kept connection unknown for good. |

Two ends that agree in all of this, where the true client is not recorded, are [a limit of pairing](O15-peers-that-pairing-misses.md).

**In 0.8.** The matching that this page describes was [removed](../peers.md). Its tests went with it.

**Test.** `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`; `TestAnUnknownPeerDoesNotWithdrawAStoredSeal` and `TestAConnectionStaysWithTheHostThatHadItsAddress` there; `TestAServiceIsSealedUntilItLeadsToAMachineThatHasNotEnrolled` in `test/fleet`.

**Cost.** Section 17 of a summary: about 10 bytes for each untagged private connection, before compression (reasoned). Recorders and clients of 0.6 refuse it, so upgrade those before the agents. An address whose only connection had its port replaced must be named. Pairing also takes a verdict longer: 6 s for 450,000 translated connections of one host, measured once on a busy machine. Time that 0.6 sealed stays sealed, by its stored seal.
