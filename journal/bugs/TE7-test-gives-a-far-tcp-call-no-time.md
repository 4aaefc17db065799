# TE7: `test` gives a far call over TCP no time

State: fixed

**Found by** a test of the fix for TB8, against the same build run live.
**How it showed.** A build asked another region by a protocol of lines, and gave it 150 ms. The round trip took 180 ms, so the symptom stayed. `test` passed it.
**Cause.** Under a script, only a delivery of RPC spent its latency. Other bytes took none unless the recording had the same route.
**Fix.** They take the least latency that the file shows between the two clusters, of a trip or a route, and are a guess if it shows none. Bytes that carry RPCs, and the handshakes of TLS, still take none, or a call would pay twice.
**Test.** `TestUnderAScriptNewPlainBytesTakeTheirClustersDistance`.
**Cost.** None. Opening a connection still takes no time, since nothing shows whether the build's pool would be warm.
