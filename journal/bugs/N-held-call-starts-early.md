# N: a delay holds a request, and not all that comes with it

State: partly fixed

**How it showed.** Found by a review of the fix for [late gRPC requests](N-late-grpc-request-skips-its-handler.md), against stock builds behind a proxy that was 4 s slow. No rerun listed the first two as assumed.

- A gRPC server's tap, stats handler and stream interceptor run before the hold, and so does the start of a streaming handler. A span that they begin, or a slot that they take, counts the delay.
- An HTTP caller gave up after 1.5 s. Behind the proxy, the handler had 1.5 s; under a delay, its context had ended as it began. A network that had stalled, and then passed everything at once, would do that too.
- A gRPC caller's cancellation stays as late as its request was, even if the fault expires meanwhile. So the handler can outlast the fault by as long as its caller had waited, and not by half a second.

**Cause.** The hold is where a message is handed over, since a fault is judged by the message. grpc-go begins a call on its header, before that. The hooks are told how long to hold, and not when the fault ends.

**Fix.** A rerun lists the first two as assumed, when they happen. Timeouts on the call's context [stop during the hold](N-late-grpc-request-skips-its-handler.md), and a cancellation is let go when the fault is cleared or expires: the fault's event now says how long it has left.

**Tried.** Stopping those timeouts is as far as the early start could be undone. The rest was only thought through.
A tap runs in the connection's reader, before the message has been read, so holding it would hold every call on the connection. Holding the others means reading the first message ahead of grpc-go, and a stream of requests may never send one.
HTTP/1 does not hear of a hang-up until the body has been read, so it cannot tell how late to make it.
Left to try: judge every gRPC call as it opens, in its own goroutine, before the stats handler. A rerun's delay names a delivery, and would have to move there too.
That would be `Stream.Open` at the top of `handleStream`, for calls with one request, which costs an event a call. `AddDelay` and the baseline's `Deliveries` would name that event. A tap would still need its context rewired, differently in each release.

**Test.** `TestKnownIssueATapRunsBeforeItsHeldRequest` in `internal/instrument`. `TestRPCHooks` there shows that both are owned up to. `TestALateCancellationEndsWithItsFault` in `internal/shim/rpc` shows that the third is fixed.

**Cost.** A rerun that delays a stream's first request, or a call to a server with a tap or a stats handler, such as OpenTelemetry's, lists one more assumption. Reasoned.

**Checked.** Reruns with a delay of 4 s listed the cancellation on HTTP/1 and HTTP/2, and the tap. A unary call to a server with no tap listed neither.
Under a live delay of 4 s that lasted for 4 s, a caller cancelled after 1.5 s, and the handler heard of it 1.5 s after the fault had expired.
