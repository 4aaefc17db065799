# O15: two kinds of traffic do not reveal an unknown peer

State: fixed

**Found by** reading [membership.md](../membership.md).

**How it shows.** Time is sealed although a recorded process had traffic with a private address that is neither enrolled nor named.

**Cause.** Address translation hides from a server which address was dialled, so the ends of a connection are paired by the client's port and by times.

**Fix.** Two recorded processes that use one port no longer hide a peer; see [J4](J4-busy-host-hides-a-peer.md).

**What was left in 0.7.** A process that is not recorded may open a connection to a recorded server from the same host and port, within 5 s of the connection to the unknown peer. That hides the peer while both have traffic, unless it has another connection in that second.
The summaries are then those of one translated connection whose first write was read in two parts. A digest of a fixed number of first bytes would tell them apart, but the agent does not have the bytes of a write.

**In 0.8.** The matching that this page describes was [removed](../peers.md). A port or a time no longer accounts for an address, and each datagram's destination is logged.

**Raw sockets.** The driver treats a socket that blocks as a file, and logged neither where it connected nor where it sent. Each of its transfers now has an [envelope](../udp-segments.md) with the call's address, or else the kernel's answer to `getpeername`.
Following `connect` and `accept` was the first plan, and would have missed an inherited socket. Writing the test found two more ways: a raw `connect` that does not block, and package net's `Read` of an unconnected UDP socket, whose source the driver had peeked at and dropped. Both have envelopes too.
A raw `read` or `readv` of an unconnected datagram socket tells nobody its source, nor does a `recvfrom` or `recvmsg` with no room for one. The driver makes such a call as one that does, and hides the address from the service (`Stage.AskSource`).
On all cores a blocking `RawSyscall` is made by its own thread, as it stands. If that reads such a socket, it makes a hole.

**Test.** `TestAPeerIsListedThoughItsAddressWasNeverAskedFor` in `test/conformance`, and `TestThePeersOfRawSocketsAreListed` in `internal/host/collect`. `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`.

**Cost.** As for J4; nothing in the log, since the agent drops these envelopes once it has listed the peer; and two system calls for each transfer on an internet socket that blocks (reasoned).
