# J3: part of sealed time is refused for an unknown peer

State: fixed

**Found by** an independent test of hosts on separate networks.

**How it showed.** A server behind a translated address was down for 32 s while a client wrote to it. `windows` called all that time sealed, and a pull of 2 s in the middle was refused for an unknown peer.

**Cause.** An unread write counted as recorded if its address had led to a recorded process in any of the summaries that had been read. A short pull reads fewer.

**Fix.** That evidence counts within a quarter of the run-up on either side, which is 225 s by default, and a verdict that lacks it asks for those summaries. An unknown peer also no longer blocks time whose seal is stored.
The stored seal alone was rejected: the first reader's span would then decide the answer.

**In 0.8.** The matching that this page describes was [removed](../peers.md). Its tests went with it.

**Test.** `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`; `TestAnUnknownPeerDoesNotWithdrawAStoredSeal` and `TestAConnectionStaysWithTheHostThatHadItsAddress` there; `TestAServiceIsSealedUntilItLeadsToAMachineThatHasNotEnrolled` in `test/fleet`.

**Cost.** While a peer that is only written to is unknown, a verdict reads that much more. Writes to a translated address that no recorded process has served within that time need the address to be named.
