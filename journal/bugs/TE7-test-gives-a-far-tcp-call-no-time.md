# TE7: test gives a far tcp call no time

State: open

**Found by** a test of the real programs.

`test` passes a build that still has the bug: its new call to another region, in a protocol other than HTTP or gRPC, takes no time, though the kept file shows the regions to be 90 ms apart.

Promised (P116): a kept incident fails on the bug, and is never gone without evidence.
A gateway in us tells the ledger in ap of each order only after 500 ms, so tracking it there sooner fails. In the "fix", that ledger asks the one in us,
and gives it 150 ms. The round trip takes 180 ms, so live the symptom stays. `test` exits 0.

Cause: the fix of TB8 is in simkernel/script.go, holdForTrip, which holds only the deliveries of RPC. Plain bytes go by arrivalOf (simkernel/cuts.go), which
under a script neither gives them the clusters' distance nor lists a guess.

CONTROL=1 has the fix wait for a second, which cures the symptom live too.

**Not yet tried.** Plain bytes could take their clusters' distance. But the handshake of an RPC connection looks like plain bytes, and its time is already in the first call's recorded trip, so that would count it twice.

**Test.** `test/known/testdata/TE7-test-gives-a-far-tcp-call-no-time.py`.
