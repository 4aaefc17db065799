# Faults, in detail

These are the thresholds and rare cases behind [faults.md](../../docs/faults.md), as of 0.8.

## Kinds

| Kind | On HTTP and gRPC | On other protocols |
|---|---|---|
| `delay` | One message is held for `by`; the others on its connection pass, but for uploads behind over 16 MB of held HTTP/2 bodies. An item of a stream is late by `by`, however many are held before it. The client's `ResponseHeaderTimeout` runs meanwhile; the server's `ReadTimeout` and `WriteTimeout` begin when the request is let go, and so does a gRPC call's deadline there. [A server that closes meanwhile loses the request](../../docs/faults.md#a-late-request). | The write or datagram is held, and what is behind it waits. |
| `drop` | The message is lost. Its call hangs until the caller gives up, or fails when the fault expires or [the server closes](../../docs/faults.md#a-late-request). | A datagram is lost. Streams are untouched. |
| `duplicate` | The handler runs twice, one run after the other, and the first reply is sent. The second run's context ends with the fault. An item of a request stream is received twice. | A datagram is read twice. Streams are untouched. |
| `error` | The call fails with Unavailable or 503, and no handler runs. A stream of requests is judged as it opens, and then at each item but its first; at an item, the handler gets the error. With `from`, replies match too: the handler has run, and the caller gets an error. gRPC's retry policy treats that as its server's own Unavailable. | Nothing. |

## Who sent it

| Traffic | A fault that names the sender |
|---|---|
| Direct | Fires, on messages that were already queued too. |
| HTTP or gRPC [with a header](../../docs/links.md#the-header), through NAT, a proxy or a firewall | Fires, on the messages that are sent once `apply` has returned. A partition also holds the rest of a body that is under way. A proxy's cache still answers. |
| Anything else through those, such as a message whose head is too large for a tag, or to [a listener with no tags](../../docs/exactness.md#what-is-seen-of-a-message) | Cannot fire, since the receiver takes the sender for `outside`. Add that to `from` to reach it. |

On a direct connection, first bytes wait up to 2 s for a Hello that is due. If it comes only after them, the fault has `FAILED`.
Otherwise a fault can spare a message only if its sender knew no receiver, and its receiver knew no sender. Agents report both halves of all such traffic, for the last 10 s.

| The processes that a fault names have | `fault apply` | If that begins later |
|---|---|---|
| At most one half | Applies it. It reaches all that it names. | |
| Both halves, with the same address, first bytes, datagram or method | Refuses it, with its whole file | Within about 3 s it has `FAILED` (`failed` in JSON), and goes on firing where it can. The receiver records an event of kind `fault`, `failure of ...`. `fault list` shows it until 10 s after it expires. |
| Both halves, which a proxy that changes them might join | Applies it, and says that its reach is `UNKNOWN` (`unknown` in JSON), with the two addresses | `fault list` says the same. |

A fault with no `method` that must hold or lose input is refused, or fails, in the same way if the process reads a socket that cannot be held:
one that blocks, one that the service polls itself other than in one epoll set, or one of whose end such a set has been told.

## A late request

A request is held in the server that has read it, and the server goes on as if it had not. This is so for `rerun --delay` too.

| While it is held | What happens |
|---|---|
| An HTTP/1 server's `Shutdown`, `Close` or idle timeout | The connection closes, and the request is lost. |
| The same on HTTP/2 | The request is refused, so its client may send it again on another connection. |
| A gRPC server's `Stop` | The request is lost, even if its caller has hung up. |
| `GracefulStop` | It waits for the request, as it would for a late one. A real one waits for only 5 s, so a rerun lists more than that as assumed. |
| A gRPC caller cancels, passes its deadline or hangs up | The server hears of it as late as it gets the request, so the handler has the time that its caller gave. The fault's end cuts that short. A rerun lists that as assumed. |
| An HTTP caller gives up | The handler runs, and its context ends at once, as if the cancellation had come right behind the request. A rerun lists that as assumed. |
| The server's deadline for a gRPC stream passes, and the item is not its first | The item is lost. |
| A new connection's `ReadHeaderTimeout` passes, or an HTTP/2 connection that was new or had other requests may have timed out | The connection stays open. A rerun lists that as assumed. |

An HTTP server closes to a request that `drop` has lost in the same way. `GracefulStop` refuses one at once, unless it is an item of a stream.

Some of the server's code [has run before the hold](../bugs/N-held-call-starts-early.md): a gRPC tap, stats handler or stream interceptor, and the start of a streaming handler. A rerun lists that as assumed.
A timeout that these put on the call's context begins when the request is let go, unless the call has a stream of requests. Any other timer runs meanwhile.
A `ConnState` hook is told that the connection is active, and on HTTP/1, that it is idle again until the request is let go.

## In a rerun

The same code matches the same faults, and the same file gives the same rerun. A process follows its log until a fault fires in it,
or the change reaches it. One that crashes stays down, unless the recording has a later life of it; that is reported as
unanswered. If the recording holds live faults that fired after the change reached a process, they do not fire again; that is
reported as assumed. So is recorded traffic that a fault spares for want of a tag.
A fault with a `from` that may have spared input which no tag names is listed as a guess.

## Limits

- The kernel does not say where an outside peer's writes end. What is in the socket when it is read counts as one write, so bytes that come during a hold may be late by up to twice `by`.
- On a stream from outside, bytes that come together count as one write. If more than 16 such writes are held at once, some are late by about an eighth more than `by`.
- A service that runs an epoll loop of its own gets all that has come as soon as the first is due. With `EPOLLONESHOT`, it is not told of room to write during a hold.

- While a request is delayed, other uploads on its HTTP/2 connection wait once 16 MB of bodies are held.
- A gRPC call's tap, stats handler and interceptors wait with its first request. The call's header and that request count as one message.
- A reply from a proxy's cache counts as coming from its server.
