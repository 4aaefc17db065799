# N: in a rerun, a gRPC server can drop an outside client for too many pings

State: open

**How it showed.** `TestRerunKeepsServingOutsideClients/grpctls` failed once more with "transport is closing". That window was not kept, and several hundred reruns of others did not fail. So a build of grpc-go that prints its count of early pings was rerun; at a count of 3 it closes the connection.
In eight windows the count was never above 0 live. In their reruns it reached 1 about 35 times and 2 twice, with or without [preemption by time](N-rerun-never-preempts-a-goroutine-that-makes-calls.md). At a third of the pace it reached 3 once, without that preemption.
**Cause.** A gRPC client pings when it receives data. A rerun plays the client's bytes on schedule, whether or not the server has sent that data, and under TLS it cannot tell a ping from a request.
**Tried.** Not letting a write release the client's next turn. At a third of the pace that cut counts of 1 from 346 to 42, but not the higher ones, and beside a busy goroutine it made requests 17 ms late. Releasing it only after an RPC reply made them 116 ms late. Neither was kept.
Next: hold a turn for a millisecond or two while the server has sent fewer messages on that connection than it had live, and list that. It must not make every later request late once one reply is missing.
**Test.** `TestKnownIssueAClientPingsWithNoReplyBetween` in `internal/rerun/world`
**Cost.** None.
