# N: an outside client can overrun HTTP/2's flow control in a rerun, and that is not listed

State: fixed

**How it showed.** By reading, and then in a test. A recorded client sends on schedule, even if the server has not yet sent the window update that it waited for live. The server may then reset a stream that no real client would have overrun. This is what remained of [N-rerun-overruns-flow-control](N-rerun-overruns-flow-control.md).
**Cause.** The model cannot read a client's frames, which may be under TLS. Between recorded processes both ends are real, so there flow control really happens.
**Fix.** If such a client sends 32 kB or more while the server is behind with what it had written by then, that is stored as assumed, in words that name flow control.
**Test.** `TestAClientThatMayOverrunFlowControlIsListed` in `internal/rerun/simkernel`
**Cost.** None.
