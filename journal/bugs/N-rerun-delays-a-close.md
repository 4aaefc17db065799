# N-rerun-delays-a-close: a rerun of the stand-in delays a close that the link did not

State: fixed

**How it showed.** Found in trials on unfamiliar services. A gateway sent each request to two workers in other clusters, and cancelled the slower. In a rerun with a delay of 1 µs the workers saw 9 cancellations fewer of 39, and nothing was listed as assumed.
**Cause.** The stand-in's links delay bytes and nothing else. The model knew that of handshakes, but gave a close, and the reset that answers a later write, the latency of bytes.
**Fix.** They take as long as half a handshake. A close still cannot overtake the bytes before it.
**Test.** `TestACloseAcrossClustersTakesAsLongAsItDidLive` in `internal/rerun/simkernel`
**Cost.** The same change to the same window can give another rerun than 0.4 did. Reasoned.
**Checked.** By reading only: a close is queued behind the bytes of its connection, and takes the time of the recorded handshakes between its clusters.
