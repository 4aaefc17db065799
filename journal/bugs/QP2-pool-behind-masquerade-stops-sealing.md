# QP2: a pool behind masquerade stops sealing after a rolling deploy

State: fixed

**Found by** an independent test of the fixes to seals and membership.

**How it showed.** A new pod filled a pool of 200 connections to a Service, and then used it. A few of its ports were replaced. About 230 s later the Service was an unknown peer, though everything was recorded.

**Cause.** The fix of [QM10](QM10-kept-connection-hides-a-backend.md) counted a connection's rivals for an accepted end, even those that had an end of their own.

**Fix.** The dialled ends and the lasting accepted ends are matched. A connection is accounted for only if every largest matching gives it an end.

**In 0.8.** The matching that this page describes was [removed](../peers.md). Its tests went with it.

**Test.** `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`; `TestAnUnknownPeerDoesNotWithdrawAStoredSeal` and `TestAConnectionStaysWithTheHostThatHadItsAddress` there; `TestAServiceIsSealedUntilItLeadsToAMachineThatHasNotEnrolled` in `test/fleet`.

**Cost.** A verdict makes a matching for each host and address with such a connection. That was not timed.
