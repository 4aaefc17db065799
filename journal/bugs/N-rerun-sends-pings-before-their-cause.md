# N: in a rerun, a gRPC server can drop an outside client for too many pings

State: fixed

**How it showed.** `TestRerunKeepsServingOutsideClients/grpctls` failed about once in 500 runs with "transport is closing". It happens every time if a delay holds up a stream's replies for several round trips.
**Cause.** A gRPC client pings when it receives data, and a server drops one that pings four times with no data between. A rerun plays the client's bytes on schedule, whether or not the server has sent that data, and under TLS it cannot tell a ping from a request.
**Fix.** The server asks the port before it drops a client for its pings. Live the answer is always to go ahead. A rerun keeps a client that it plays from the recording, and lists that as assumed, unless it has come to the place where the live server dropped it too. Two earlier changes to the order of the client's turns only made the fault rarer, and requests up to 116 ms late.
**Test.** `TestRerunKeepsAnOutsideClientWhosePingsComeBeforeTheReplies` in `test/conformance`; `TestAClientThatPingsWithNoReplyBetweenIsDroppedOnlyWhereItWasLive` in `internal/rerun/simkernel`
**Cost.** Format: a new question, `OpPings`, which is one event for each client that is dropped. The fix is in the service's binary, so a window of one that was built with 0.4 or earlier reruns as before: the closed connection is listed as unanswered. Reasoned.
**Checked.** A review compared the tests. The known-issue test wanted four pings in a row to be listed, and would still fail: it has no server, so it never asks the new question. Its two successors require the drop to be prevented and listed, one of them with a real server. Pings that come early and drop nobody are not listed by themselves. A second reader agreed that the narrower test is right: only the drop changes what a service does, and the test covers a client that was dropped live at that ping, at a later one, and never.
