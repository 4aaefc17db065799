# QP5: upgrading the agents stops a fleet behind masquerade from sealing

State: fixed

**Found by** an independent test of the fixes to seals and membership.

**How it showed.** Agents were upgraded while a pod kept connections whose ports had been replaced. Four minutes later its Service was an unknown peer.

**Cause.** The earlier agent's bookmark does not say when a socket was opened, and the fix of [QM10](QM10-kept-connection-hides-a-backend.md) demanded that of both ends.

**Fix.** Where either opening is unknown, the two ends must have traffic together, as before that fix. They take part in the matching of [QP2](QP2-pool-behind-masquerade-stops-sealing.md).

**In 0.8.** The matching that this page describes was [removed](../peers.md). Its tests went with it.

**Test.** `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`; `TestAnUnknownPeerDoesNotWithdrawAStoredSeal` and `TestAConnectionStaysWithTheHostThatHadItsAddress` there; `TestAServiceIsSealedUntilItLeadsToAMachineThatHasNotEnrolled` in `test/fleet`.

**Cost.** For such a connection, any lasting end from its host that nothing explains can pass for its own. [QP4](QP4-own-connection-hides-a-backend.md) lists that as open.
