# N-rerun-overruns-flow-control: a rerun resets a gRPC stream from an outside client

State: fixed

**How it showed.** `TestRerunKeepsServingOutsideClients/grpc` failed twice in about 28 runs on a busy machine: a handler's `Recv` was cancelled, which never happened live.
**Cause.** gRPC sizes its flow-control window by timing. Live it grew from 276,130 to 550,846 bytes after the change, and in the rerun it did not. The model then played a recorded burst of 300 kB, which the server read whole before the handler could ask for the message and so widen the window.
**Fix.** A client that makes many calls at once lets the process run after each 32 kB of a burst. The window that failed now reruns to its end. The model still does not follow HTTP/2's windows, so a handler that is not reading can be overrun; the rerun then lists the client's bytes as assumed.
**Test.** `TestHandlersRunDuringALargeBurstFromAClientOfManyCalls` in `internal/rerun/simkernel`
**Cost.** One more poll for each 32 kB of such a burst, in a rerun (reasoned).
**Checked.** There was a second cause. Delaying the first of three items of 300 kB by 3 ms reset the stream 3 times of 3, since its handler is held. Now, while a delay holds an item that has another after it, the client's next write of 8 kB or more waits too, with all behind it on that connection, and that is listed. The experiment then passed 8 times of 8. The test is `TestAnOutsideClientWaitsWhileAnItemOfItsStreamIsHeld`.
