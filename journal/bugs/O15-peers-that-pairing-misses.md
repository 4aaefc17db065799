# O15: two kinds of traffic do not reveal an unknown peer

State: partly fixed

**Found by** reading [membership.md](../membership.md).

**How it shows.** Time is sealed although a recorded process had traffic with a private address that is neither enrolled nor named.

**Cause.** Address translation hides from a server which address was dialled, so the ends of a connection are paired by the client's port and by times.

**Fix.** Two recorded processes that use one port no longer hide a peer; see [J4](J4-busy-host-hides-a-peer.md).

**What was left in 0.7.** A process that is not recorded may open a connection to a recorded server from the same host and port, within 5 s of the connection to the unknown peer. That hides the peer while both have traffic, unless it has another connection in that second.
The summaries are then those of one translated connection whose first write was read in two parts. A digest of a fixed number of first bytes would tell them apart, but the agent does not have the bytes of a write.

**In 0.8.** The matching that this page describes was [removed](../peers.md). A port or a time no longer accounts for an address, and each datagram's destination is logged.

**What is left.** The driver treats a socket that blocks as a file, and logs neither where it connects nor where it sends. Package net makes no such socket. This was found by reading; the fix is an [envelope](../udp-segments.md) on those calls' records too.

**Test.** Open: `TestKnownIssueThePeerOfARawBlockingSocketIsNotListed` in `internal/host/collect`. `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`; `TestAPeerThatOnlyReceivesDatagramsIsListed` in `internal/host/collect`.

**Cost.** As for J4.
