# N: in a rerun, an outside client that pipelines HTTP/1 requests stops for good

State: fixed

**How it showed.** After a delay of 1 µs, a server got 303 of such a client's 600 requests, in 0.3.0 too. The rerun listed that requests still waited at the end.
**Cause.** While a handler runs, package http reads one byte ahead. Live it read the rest after its reply, so the client was taken to wait for that. If the rerun's server replied before it read the byte, no further reply could come.
**Fix.** Once a server has read a lone byte from an outside HTTP/1 client, the rest follows on schedule.
**Test.** `TestAPipelinedRequestIsSentWholeThoughOneByteWasReadAhead` in `internal/rerun/simkernel`. That rerun now serves all 600, within 5 ms of their times.
**Cost.** None.
