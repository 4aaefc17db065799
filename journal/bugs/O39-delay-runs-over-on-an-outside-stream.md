# O39: a delay can run over on a stream from outside

State: fixed

**Found by** a review of the limits that the documents admit.
**How it showed.** Of 20 writes that came 50 ms apart during one hold, the first was held as if it had come with the second.
**Cause.** The kernel does not say when a stream's bytes came. The driver noted up to 16 arrivals in each socket, and joined neighbours beyond that.
**Fix (KB23).** Arrivals are linked from one table for the process. One joins the last only if that began less than a 256th of the longest wait ago. So the error is relative, and a stream takes some hundreds of entries whatever its rate.
With a write every 10 ms and a delay of 2 s, the latest of 727 came after 2.012 s.
**Test.** `TestADelayOnABusyOutsideStreamCountsFromEachArrival` in `internal/shim/live`
**Cost.** None: each socket is 380 bytes smaller.
