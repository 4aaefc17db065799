# N: an injected error on a gRPC reply is never retried

State: fixed

**Found by** comparing a fault with the real failure that it stands for.
**How it showed.** Under grpc-go's retry policy, a server's own `Unavailable` was retried, and booked twice. An `error` on the reply was not, so the service seemed safe.
`trace` said "no reply", and `rerun --fail` was inconclusive because the caller "got no answer".
**Cause.** The fault fires as the reply is handed over, and only returned an error from `RecvMsg`. The policy does not look at that error. It asks the stream whether a header came, and for its status and trailer, which were still the server's own: a header, and OK.
**Fix.** A reply that is not delivered ends its stream as a real failure would (`repriseFail`): the fault's status, no trailer, and no header unless the application has had it or an earlier reply. That covers `drop` and `reset` too.
A trace and a verdict count the fault as the call's answer (`abi.Record.FailsReply`).
**Rejected.** Judging the reply as its header arrives would need a new question of the port, on the connection's one reader, and would move every event of a call.
So a client that asks for the header before its first reply has committed the call, as it would with a server that failed just after sending one.
**Tests.** `TestRPCHooks` plays five kinds of call against a real failure and three injected ones, with three versions of grpc-go, and requires the client to see the same. `TestAFailedReplyIsRetriedAndTracedAsAnError` in `test/conformance` has the rerun and the trace.
