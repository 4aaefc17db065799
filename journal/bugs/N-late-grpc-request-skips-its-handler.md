# N: a gRPC request that is delayed past its deadline is handled only by chance

State: fixed

**How it showed.** Found by a tester of clients. A call with a deadline of 150 ms was delayed by 300 ms. Behind a slow proxy, 26 of 26 were handled; under a live fault, 15 of 32; in reruns, 3 of 10. The rest were listed as delivered, and nothing as assumed.

**Cause.** The server's deadline ran during the hold, and the caller's RST_STREAM overtook the request. After the message, grpc-go reads on to see the end of the requests, and chose at random between that and the dead context.

**Fix.** The call's deadline stops while its first request is held, and is moved by as much. A reset, or the client's end of the connection, that comes during a hold is acted on as late as the request is. That is what a slow network does; a cancellation might also come right behind the request, so a rerun lists the choice when a caller did give up. A later item of a stream is lost if the server's deadline passes first.

A review of that fix found that a timeout which a tap had set still ran during the hold, with the same toss of a coin, and that the late cancellation outlasted `fault clear`. The timeouts of all contexts that derive from the call's now stop too, unless it has a stream of requests, and a clear lets the cancellation go.

**Test.** `TestRPCHooks` in `internal/instrument`, with `unseen.go`; `TestWhatTheHooksGuessOfAHeldRequestIsAssumed` in `internal/rerun/simkernel`; `TestClearingAFaultLetsALateCancellationGo` in `internal/shim/rpc`.

**Cost.** The log has a new question, `OpGuess`, asked only about a held request. A late handler may now run for as long as its caller allowed, after the fault has expired. Six more edits must fit grpc-go. Reasoned.

**Checked.** The tester's case passes. The review compared a delay of 4 s, live and in reruns, with stock builds behind a slow proxy. A caller that cancelled after 1.5 s left the handler 1.5 s in all three, and a tap's timeout of 1 s left it 1 s.
After `fault clear` the handler now has 0.2 s. What still differs has [its own page](N-held-call-starts-early.md).
With no fault, grpc-go v1.85's end-to-end package passed recorded (464 tests, and one skipped), and replayed. Services built with v1.76, v1.81.1, v1.82, v1.83.2 and v1.84.
