# N: in a rerun of the stand-in, a new connection across clusters takes a round trip that it did not take live

State: fixed

**How it showed.** A bidder dialled another cluster for each bid, over a link of 20 ms. Live, a dial took 0.5 ms, and in a rerun 40 ms. After a delay of 1 µs, 30 bids in 4 s came too late that had been in time, and nothing listed named the cause.
**Cause.** A handshake was taken to last two trips of the connection's bytes. The stand-in's links delay bytes, and not handshakes.
**Fix.** If a recorded handshake between those clusters was quicker than one trip, a new one takes the recorded median. If none was recorded, one to a local address takes no trip. Otherwise it takes two, as before. A handshake that is under way when its process leaves its log now ends when it did live, and not at once.
**Test.** `TestAHandshakeAcrossClustersTakesAsLongAsItDidLive` in `internal/rerun/simkernel`. On the window that showed it, no such rerun now has a bid that is newly late.
**Cost.** None.
**Checked.** Four processes made new HTTP and gRPC connections across a link of 15 ms. Three reruns with 1 µs served every request once, with no error. Their times were not compared.
