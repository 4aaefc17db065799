# Naming RPC messages

## The problem

Exact replay needs only reads and writes. But an engineer asks about "the Reserve call", searches for an order's id, and wants that one
message late; and on the wire it is encrypted, compressed, and mixed with others in one write. So net/http and grpc-go tell the
port of each message, above all that. The hooks may not change what a service does, or put anything on the wire.

## Matching a delivery with its send

| Option | Verdict |
|---|---|
| An id in a header | Outside peers would see it, and a gRPC stream has no header for each item. |
| Parse the protocols offline | Needs the TLS keys and the HPACK state at the checkpoint, and cannot hold a message. |
| **Both ends count** | Chosen: (connection, stream, direction, place). HTTP/2 gives the stream's number; on HTTP/1 we count requests. |

A wrong match is a false story, where a missing one only loses a label: order rests on the tagged reads and writes beneath. So every
doubt goes towards no match.

- A gRPC client sends its first message after the stream's head, and an HTTP handler is given the request with the head. Matching
  those would put a delivery before its send, so HTTP and gRPC number their streams apart.
- A gRPC status has a place of its own, because it can overtake a reply that waits for room.
- CONNECT is not counted, since clients write it by hand.
- A message can be delivered after its socket has closed and the descriptor has gone to another. The hooks remember the connection.

## Finding the socket

The first plan was "the last socket that this goroutine read or wrote". It fails for a client's first request, which is announced before
any I/O, and HTTP/2 does its I/O on other goroutines. Calling `LocalAddr` through the wrappers runs other people's code, which may
block (the PROXY protocol's does). Both would also see through a multiplexer, whose connections would then share numbers. So the
hooks follow, by reflection and once a connection, only those fields that are themselves a `net.Conn`. Where that finds nothing, each
write is a message, as on any other protocol.

## Bodies

An HTTP body may be endless, and is often unread when the message is delivered.

| Option | Verdict |
|---|---|
| Buffer it | Changes timing, and has no bound. |
| Show what is already buffered | A search would miss text beyond 4 KB, and not say so. |
| An event for each part | At least doubles the RPC events in the log. |
| **A note that is no event** | Chosen. Live, the port returns at once. On a tape it passes the part on, if asked to. |

The process makes the same call under both drivers, so its memory stays the same. For gRPC, the plain bytes of a compressed message
ride in the spare capacity of its five-byte header. That is odd, but it is one edit in place of one for each way of sending, and the
same edits then fit v1.81 to v1.85.

## Holding one message

The hold is in the goroutine that would hand the message over, not in the connection's reader, so other messages pass. A client gives
up when its context ends. A server does not: a slow network delivers a request whose caller has gone, and that is the very case
that causes double bookings. The server has read the request by then, so the hold undoes what that began
([deadlines](bugs/N-late-grpc-request-skips-its-handler.md), [closing](bugs/N-held-request-keeps-its-server-open.md)).

## What it costs, and how we know that nothing changed

One call of 1 KB each way, both ends in one process on one thread, in µs; the best of three or four runs on a shared, busy machine.

| | Stock | Not recorded | Recorded, no hooks | Recorded |
|---|---|---|---|---|
| HTTP/1.1 | 21.7 | 22.2 | 25.7 | 27.9 |
| gRPC | 27.4 | 28.0 | 32.2 | 33.6 |

That is four events a call, at 0.3 to 0.6 µs each.

We built other people's tests with the shim, recorded them and replayed them: net/http's own (`-short`, Go 1.26.8 and 1.27.3; about 5,000
deliveries each) and grpc-go v1.85's end-to-end package (1.5 million events, 37,042 deliveries). All passed, and replayed exactly,
but for `TestLinuxSendfile`, which hung and was left out. We first blamed sendfile. In fact it gives its listener to a child, and its
client was waiting on the companion port: a real bug, now fixed, and kept as the conformance program `handoff`.

## Not covered

golang.org/x/net/http2 where it has an implementation of its own, and connections after a hijack. Their writes and reads are the messages.
A refusal that the library makes before any handler, such as a 400, is delivered with no send.
