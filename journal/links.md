# One table of links, and a tag in a header

## The problem

0.5 knew a message's sender only by a UDP tag, which needs the receiver's true address. Behind SNAT or a proxy a recorded sender was `outside`, `why` said `unknown`, and a fault that named the sender was accepted and never fired.
`check`, `why`, `find`, the page and the exporters each matched sends with deliveries in their own way, and [disagreed](bugs/N-check-skips-paired-deliveries.md).

## The table

| Option | For | Against |
|---|---|---|
| Store a link for every delivery | One look-up | Old windows have none, so the matching code would stay. Every pull would hold every send in memory. |
| Match on demand | Works for every window | Stamps must be raised before the window is cut, so a link that crosses a proxy is needed earlier |
| **Both, behind one interface** | | Two sources inside `internal/links` |

`pairing` stores the links that can raise a stamp: those of untagged reads, and of messages with a header. The others follow from a connection's number, and `links` finds them in an index of one part of the sender's log, in a cache of bounded size.
`check` therefore decodes each sender's log a second time. On a window of 0.5 with 24 processes and 185,281 deliveries, both releases pair the same 169,743. `check` took 2.8 to 3.1 s of CPU, against 2.1 to 2.3 s in 0.5 (three runs each, on a busy machine; other changes to `check` are included).

## What the tag holds

| Option | Why not |
|---|---|
| The Send's event number | gRPC writes its header before its first message exists. At the messages level, the making of a tag is no event. |
| A random number from the goroutine's stream, which a rerun keeps | At 32 bits, 100,000 sends in reach would give a wrong link for about one cached reply in 40,000 (reasoned). At 64 there is no room for a MAC, which a server needs in order to answer only its own fleet. |
| A key in Go's memory, so that a tag costs the log nothing | Every checkpoint would hold the key, and a rerun could not choose the bytes. It would save about 12 B a tagged message (reasoned), which matters only once payloads are left out. |
| **A counter in the driver, as the answer to `OpTag`** | |

A rerun matches a write to an outside server by its digest, so a request must get the tag that it had. `OpTag` therefore carries a hint from the goroutine's random stream, which a rerun keeps, and the rerun answers with the recorded tag of that hint.

A wrong guess: that a process's id is enough to aim a fault. Rules are globs over names, which a receiver cannot look up. A mask of rules does not work either, since hosts hold them in different orders.
So the names are in the tag while a fault names senders. A gRPC stream always has them, since it may have been opened before the fault.

A gRPC status has its own tag, in the trailer. Otherwise a status that a proxy made up would be linked to the one that the server sent.
An HTTP message and a gRPC message are never linked, though one tag covers both, because a head is delivered before the gRPC message is sent.

The header is left out once the UDP tags have named the peer, so a direct connection pays only for its first call. To delete the UDP tags, remove that case in `makeTag` and `newTag`.

## Faults on other protocols

Through NAT or a TCP proxy, neither end can tell a recorded peer from an outside one.

| Option | Result |
|---|---|
| Refuse if the sender dials an unknown address and the receiver accepts an unknown client | Refuses for every service that has a database and a health probe |
| Compare the client's port | Misses SNAT and proxies |
| **Compare the digests of each connection's first bytes** | Refuses through DNAT and SNAT in the tests. Equal bytes by chance can only refuse a fault, and never fire one. |

This is a refusal, and identifies nobody. The next step is for agents to give a confirmed pair to both processes, so that the fault can fire.

[Datagrams, calls with no header and later failures](fault-coverage.md) are judged in the same way.

The earlier test of this issue removed the listener's directory entries from under a running client, and passed with no fix. It now sends through a relay.

## What was seen

`TestLinksAndFaultsCrossRealProxies` and `TestLinksAndFaultsCrossTranslatedAddresses` give each message a text of its own, and compare the two ends of each link.
Over 18 routes, through nginx, HAProxy, DNAT and SNAT, one run of each compared about 3,700 deliveries. Each was linked, and none wrongly; the tests leave out later parts of bodies, and sends from before the window. The one with proxies also runs at the messages level. Both passed once more with Go 1.27.3 and grpc-go v1.81.1. With nginx's retries there were 204 deliveries of 102 requests, and from its cache 106 replies for 2 requests.

## Traps, and what is left

- `Headed` without `Tagged` means that a record's `Peer` is beyond the socket. `Accept` must not give that to the socket, whose next message may be another's.
- `pairing` holds every tagged send and delivery in memory, as it does [untagged ones](bugs/N-pairing-holds-every-message.md).
- Payloads through a proxy are stored unless `small_logs` is set, and [the UDP tags stay](small-logs.md#the-udp-tags-stay).
