# N: a gRPC request that is delayed past its deadline is handled only by chance

State: fixed

**How it showed.** Found by a tester of clients. A call with a deadline of 150 ms was delayed by 300 ms. Behind a slow proxy, 26 of 26 were handled; under a live fault, 15 of 32; in reruns, 3 of 10. The rest were listed as delivered, and nothing as assumed.

**Cause.** The server's deadline ran during the hold, and the caller's RST_STREAM overtook the request. After the message, grpc-go reads on to see the end of the requests, and chose at random between that and the dead context.

**Fix.** The call's deadline stops while its first request is held, and is moved by as much. A reset, or the client's end of the connection, that comes during a hold is acted on as late as the request is. That is what a slow network does; a cancellation might also come right behind the request, so a rerun lists the choice when a caller did give up. A later item of a stream is lost if the server's deadline passes first.

**Test.** `TestRPCHooks` in `internal/instrument`, with `unseen.go`; `TestWhatTheHooksGuessOfAHeldRequestIsAssumed` in `internal/rerun/world`.

**Cost.** The log has a new question, `OpGuess`, asked only about a held request. A late handler may now run for as long as its caller allowed, after the fault has ended. Six more edits must fit grpc-go. Reasoned.

**Checked.** The tester's case passes. A timeout that a tap or a stream interceptor sets still runs during the hold, as [faults.md](../../docs/faults.md#a-late-request) says.
