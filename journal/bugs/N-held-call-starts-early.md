# N: a delay holds a request, and not all that comes with it

State: fixed

**How it showed.** Found by a review of the fix for [late gRPC requests](N-late-grpc-request-skips-its-handler.md), against stock builds behind a proxy that was 4 s slow. No rerun listed the first two as assumed.

- A gRPC server's tap, stats handler and stream interceptor run before the hold, and so does the start of a streaming handler. A span that they begin, or a slot that they take, counts the delay.
- An HTTP caller gave up after 1.5 s. Behind the proxy, the handler had 1.5 s; under a delay, its context had ended as it began. A network that had stalled, and then passed everything at once, would do that too.
- A gRPC caller's cancellation stays as late as its request was, even if the fault expires meanwhile. So the handler can outlast the fault by as long as its caller had waited, and not by half a second.

**Cause.** The hold is where a message is handed over, since a fault is judged by the message. grpc-go begins a call on its header, before that. The hooks are told how long to hold, and not when the fault ends.

**Fix.** A gRPC server that has a tap or a stats handler, or is about to start a streaming handler, first asks the port about the call's head (`abi.HeadPlace`). Delays are decided there, and the first request is marked so that they do not count it again.
The question does not block, so the connection's reader can ask it. If the call is held, the tap runs later, in the call's own goroutine. The transport has by then wired its reads and writes to a context, so it is given one that ends with the tap's.
`rerun --delay` moves a delay from such a request back to its head.

An HTTP handler whose caller gave up during the hold gets a context that ends as late as the request was. The server's own base context still ends it at once. On HTTP/1 the hook reads ahead of the body, or it would not see the hang-up.

A cancellation is let go when the fault is cleared or expires: the fault's event says how long it has left.

**Tried.** At first both were only listed as assumed, and timeouts on the call's context [stopped during the hold](N-late-grpc-request-skips-its-handler.md). That remains for a hold that begins after the head: a partition that starts between the two, or a stream's late first item.
Judging every kind of fault at the head would need the method's kind, which the transport does not know when it runs the tap.

**Test.** `TestRPCHooks` in `internal/instrument`, with the scenes `early` and `tapped`, on three releases of grpc-go. `TestACallsHeadAndItsRequestCountAsOneMessage` in `internal/fault`, and `TestALateCancellationEndsWithItsFault` in `internal/shim/rpc`.

**Cost.** One more event for each such gRPC call; not measured. A plain unary call has none.

**Later, by [making a guess of every premise](../premises.md).** Where a hook still reports an early start, a prompt cancellation, or a hold that outlasts a drain or an idle timeout, that is a guess, and no longer only listed. Test: `TestWhatTheHooksGuessOfAHeldRequestIsAssumed`.
