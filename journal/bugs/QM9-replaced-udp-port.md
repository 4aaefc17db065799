# QM9: two pods behind one masquerade make a recorded UDP server unknown

State: fixed

**Found by** an independent test of peers behind address translation.

**How it shows.** Two pods of a node each ask a Service from 50 new UDP sockets a second. About 15 spans in 30 s are partial, until the Service is named.

**Cause.** The translator replaces a port that the other pod has lately used. A replaced port is allowed for only if many of that address's calls have ends with equal first bytes or times of opening, and a UDP server's end has neither. A test shows that; it was not traced in the fleet.

**Options.** Without that condition, any unrecorded UDP client of the node would [hide a backend](QM10-kept-connection-hides-a-backend.md) that has not enrolled. The fix is to list digests for connected sockets too, which was not attempted.

**In 0.8.** The matching that this page describes was [removed](../peers.md). A replaced port no longer matters.

**Test.** `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`.
