# QH2: a paused server makes a pod that has ended an unknown peer

State: fixed

**Found by** an independent test of the archive.

**How it showed.** A recorded job in a pod called a server that was paused for 18 s, gave up and exited. The pod's address and the server's translated one were then unknown peers.

**Cause.** A pod's address is its host's until 10 s after its processes end, and it was looked up at the time of the late read.

**Fix.** A host that had the address within the reach of pairing, 225 s, counts as the client if it dialled each of the peer's connections. The two ends must have the same port and protocol. Either they were opened together, or the dialled one was never answered, went to no named peer or other host, and has no other accepted end.
Keeping the address for 225 s was rejected, since a pod of a host that has not enrolled may be given it.

**In 0.8.** The matching that this page describes was [removed](../peers.md). Its tests went with it.

**Test.** `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`; `TestAnUnknownPeerDoesNotWithdrawAStoredSeal` and `TestAConnectionStaysWithTheHostThatHadItsAddress` there; `TestAServiceIsSealedUntilItLeadsToAMachineThatHasNotEnrolled` in `test/fleet`.

**Cost.** A verdict on time that has an unknown client reads 225 s of earlier summaries.
