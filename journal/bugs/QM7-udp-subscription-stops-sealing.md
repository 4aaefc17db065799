# QM7: a UDP subscription through a translated address stops sealing

State: fixed

**Found by** an independent test of peers behind address translation.

**How it shows.** A recorded client subscribes once, and a recorded server goes on sending. The server's address is an unknown peer after 225 s, or after 5 s if the client's socket is not connected. Renewing the subscription, or `peers add`, avoids that.

**Cause.** The record of an untagged datagram lacks its destination, so only a request shows that the server knows this client. A verdict looks [a bounded way back](J3-sealed-time-refused-for-a-peer.md) for that.

**Options.** These were reasoned, and none was built.

| Option | Why not |
|---|---|
| Look back to the request | The verdict would depend on summaries that expire, and read all those since. |
| Accept bytes that any recorded socket wrote just then | Two replicas of a feed send the same bytes, so one that has not enrolled would be hidden. |
| Record each datagram's destination, and list those | That is the fix, and would also mend part of [O15](O15-peers-that-pairing-misses.md) and [QH3](QH3-unconnected-sockets-of-pods.md). It changes the log and the summary, and there was no time for it. |

**In 0.8.** The matching that this page describes was [removed](../peers.md). The tracker's entry lasts as long as the subscription's datagrams flow, and a declared route needs no evidence.

**Test.** `TestAnUnconnectedSocketsRequestAndReplyHaveTheirBackend` in `internal/host/collect`; `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`.
