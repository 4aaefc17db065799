# A rerun called an unknown peer outside, and did not say that a fault had spared it

State: fixed

**How it showed.** Behind a relay, a server's peers were `unknown` in a window and `outside` in its rerun. `rerun --faults` with a fault that named such a sender changed nothing, and listed nothing. The copy of a duplicated datagram was from `outside` too.
**Cause.** A derived window drops the pairs and links, since its events have new numbers. The model took every read with no peer in its record for an outside one.
**Fix.** `links.Unnamed` lists those sockets and their addresses before the rerun. The addresses go into the derived window's table of peers. Input on such a socket that a fault might have picked is a decisive assumption. A copy names its writer.
**Rejected.** Refusing the fault, as `fault apply` does: the rerun may end, or the fault's method may not occur, before anything is spared.
**Test.** `TestARecordedPeerBehindARelayIsNotOutside` in `test/fleet`; `TestAFaultThatMayHaveSparedItsSenderIsListed` and `TestTheCopyOfADuplicatedDatagramNamesItsWriter` in `internal/rerun/simkernel`.
