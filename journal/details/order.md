# Order and links, in detail

These are the thresholds and rare cases behind [order.md](../../docs/order.md) and [links.md](../../docs/links.md), as of 0.8.

## How clocks are measured

Four times a second, each agent reads the monotonic clocks of its cluster's recorders, and each recorder those of all the others. This uses the connections that they have anyway. Each such **exchange** is stored in a summary.
No message arrives before it is sent, so each exchange bounds the offset between two clocks. `pull` chooses offsets that satisfy all the bounds of the last 4 s, twice a second.

A cause is then ordered rightly if it was no faster than the fastest exchanges between its two hosts, however lopsided the links are. The estimate can be wrong while a host reaches no recorder, and between the two exchanges around a jump of its clock.
Nodes that reach each other over loopback on one kernel, as under `reprise up`, are known to read one clock.

A window of only some processes uses the same offsets, so each effect follows its causes or is marked, as in the whole. Events that are unrelated may be listed in another order, and with other times.
Those differ by some milliseconds, or by up to 5 s for an untagged read whose sender was left out, if another process wrote the same bytes.

## Intervals, and `concurrent`

Chains of exchanges also prove order, with no assumption about how fast any clock runs. They give each event an **interval**: whatever is stamped before it happened earlier, and whatever is stamped after it happened later.
It reaches about 0.6 s to each side between machines, and widens for as long as any of the window's hosts is cut off. On one clock it reaches 250 ms.

`why` says `concurrent` only if the intervals rule out every path through the outside. Its JSON has both events' `intervals`. With `unknown`, it shows a way out and a later way in, if it finds such a pair.
`why --about TEXT` prefers the messages that hold TEXT, and marks any other in the chain. The page does the same for the history that it shows.

An event is `order_uncertain` (`~` after its time) if a cause of it may be listed later. That is so from an input from outside until the end of that input's interval, in its process and in any that then hears from it, and for as long as another process is stopped in a system call.
A line that waited for its reader has the mark too, since it may have been read at any time from its `waited_from`.
The mark means "not proved". Most marked events are in the right place.

## How a window's end is closed

A read just before the end may have taken a write that is stamped just after it. So `pull` needs every host's logs up to the end of the cut's interval, which is a **watermark**. It stamps such a read again, after its write, which leaves it to the next window.

Time is sealed only once such a watermark is stored. Until then `pull` waits, and then exits 3 with the host in `waiting_for`. `--partial` goes on, and `check` then names the host under `open end`.
So while two clusters cannot reach each other, no time is sealed as a whole, even for a client that reaches both. And the last moments of a host that is lost are partial, though its events are stored.

No time-out stands in for a watermark. If a host is cut off, the cuts of that time are closed by its first exchanges afterwards, and a pull of such a time reads the logs up to then.
`windows` and `pull` use the same watermark. With `--process` it is that of the chosen processes' hosts, and `check` names under `open end` any other host of the window that it does not cover.

## How its start is closed

`pull` also looks at the logs of the 5 s before the start, sealed or not. A read there that took a write of the window's is stamped again, and is in the window.
If some log of that time is lost, and the window begins with an untagged write whose reader is not known, `check` names both under `open start`, and its JSON has `closed: false`.

## Long windows

A window of about two minutes or more is ordered in slices of a minute, or of one epoch if that is longer. Slices meet at the same instants in every window, a few seconds after a round of checkpoints. So workers order them at once,
and keep each result for the next window that has the same minute and the same gaps.

Two slices that meet must put every event on the same side of their seam. If they do not, as when clocks are seconds apart, they are ordered again as one.

| Across a seam | What is found |
|---|---|
| A message with no tag beside it | Its send, if it was on its way for up to 3 minutes, or its reader was paused meanwhile |
| A connection with no tags | Its peer, if any slice could name it. A read is linked only if its own slice could, so a long window has the links that a window of that minute has. |

## Connections with no tags

HTTP and gRPC messages are [linked by a header](../../docs/links.md). Besides, when a window is written, the two ends of each connection are paired by its number or by their addresses, of which the server's may be translated.
Each untagged read is then linked to the write of its last byte, for as long as the writes' digests agree with what was read. A datagram is linked if its
port sent those bytes just once. An end that could belong to two others is paired with neither, and its peer is `unknown`. `peer`, `why`, `check` and the links of `find` treat a pair like a tagged connection.
Where both addresses are translated, bytes that no other connection has at that offset put the two ends in order. Strangers can send equal bytes too, so the peer is `unknown`, and so is the answer of `why`.
In JSON, such a delivery has `tag`: `lost` if an earlier tag had named its peer, and otherwise `none`.

A read, an accept or the end of a stream that was stamped before its cause is stamped again, just after it, as are the events that follow on it. If that takes an event past the window's end,
it is left out, and the next window has it. So an event's `time` can differ between two windows that overlap, near their ends. A window that was pulled with `--part` has the same events, with their stamps as recorded.
To find such causes, a pull [needs the logs of just after its end](#how-a-windows-end-is-closed).

## Links

Each segment of a UDP write (`UDP_SEGMENT`, as in QUIC) is linked to that write. So is a read that joins them again (`UDP_GRO`); one that joins several writes is `unknown`.
A proxy that retries, or answers from its cache, delivers one send several times; `delivered_at` is the first.

| `peer` | Means |
|---|---|
| `unknown` | It may be a recorded process, which cannot be named: one has the same bytes at the other end of an unpaired connection, or in a datagram. That is how SNAT and TCP proxies look, and a process that calls itself through a translated address. So does an unanswered call to an address that leads to a recorded process, and a datagram whose tag came from another address. So does a message with no header behind an HTTP proxy, if its request had one, or if a recorded process left its tag out of a request within 5 s. So does all unlinked traffic with a [route](../../docs/windows.md#peers), and a raw client on an enrolled host whose recorded processes may have made it. |

A partial window, a part, and the run-up of any window lack some logs, so they go by the whole fleet's summaries. There a peer is also `unknown` if a recorded process had the connection's client port or first bytes,
if the address is unknown or a silent host's, if it is a client's private address while any host is silent, or if the traffic is datagrams other than DNS at a private address with no name.

### The header

- A request has one if its connection's peer has a private address and has not answered the UDP tags. So a direct connection has one only at its start.
  One that the service has wrapped has none if it leads over loopback to a recorded listener, unless a fault names senders.
  Private addresses are loopback, 10/8, 172.16/12, 192.168/16, 100.64/10, fc00::/7 and Unix sockets. Through a forward proxy, only an HTTP request has one, and only if its URL's host is a private address, `localhost`, or ends in `.local` or `.internal`.
  A connection counts as such a tunnel if its dialer has made an exchange on it, before TLS or within it.
- A reply has one only if its request had a genuine one.
- It is added as the head is written, after any signature. It is removed before a handler, an interceptor, a stats handler or a client sees the head.
- It stays if a proxy may have signed it: if another field or the query has its name, or if a signature that lists no fields was added on the way.
  If the service copies it into a message of its own, it is removed there. But one that a signature lists goes wherever that does, and no second tag is added.
  A signature is known by its field's name, or its scheme in `Authorization`. A tag that was added after such a one ends in a dot.
- It is left out of a head that is anywhere near a limit: one of over 3 KiB or 40 fields, or within 1 KiB of what an HTTP/2 peer has announced. An HTTP/1 client whose `MaxResponseHeaderBytes` is below 4 KiB sends none, and so gets none.
  It does not count against a recorded service's own limit on an HTTP/2 or gRPC header list.
- None is sent by a process whose mode is `off`, or to a peer in [`no_header_to`](../../docs/config.md).
- None is sent to a server that [`peers add`](../../docs/windows.md#peers) has named with its port, for up to 256 of them. It may still be a proxy, and so gets one, if it is on loopback, at a host's address, or within a route or a name with no port.
  Declare a load balancer that leads to recorded services with `--route`.
- A tag with a wrong MAC is removed and ignored. Whoever can read a genuine one can repeat it, as a proxy's retry does.

### Limits

- Proxies, and servers at private addresses that are not recorded, see the header, as does a service's own wrapper of a `net.Conn`. So do the handlers of a service that 0.5 built, and of a server that does not build on net/http, x/net or grpc-go, such as fasthttp.
  List one in `no_header_to` if it refuses unknown headers, or has an unannounced limit below 4 KiB or 64 fields.
  A proxy that is shared with the public can pass a cached reply's tag on to it.
- A tag names a message's head, or a gRPC message. It does not vouch for the bytes, which a proxy may change, so the payloads are stored. The later parts of an HTTP body have the message's peer, and no link.
- Other protocols have no link where the client's address is translated, or through a proxy.
- A call between grpc-go's own transport and an HTTP library, as from a gRPC client to `grpc.Server.ServeHTTP` or Connect, has gRPC messages at one end and one HTTP message each way at the other.
  That is linked to the first gRPC message, and to the status. Later items are `unlinked`. So is a message that was sent after its call's head was delivered, and any such call through a proxy or SNAT.
- A window that was pulled with `--part` has only the links by `tag`.
