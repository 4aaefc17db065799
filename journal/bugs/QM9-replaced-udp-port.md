# QM9: two pods behind one masquerade make a recorded UDP server unknown

State: open

**Found by** an independent test of peers behind address translation.

**How it shows.** Two pods of a node each ask a Service from 50 new UDP sockets a second. About 15 spans in 30 s are partial, until the Service is named.

**Cause.** The translator replaces a port that the other pod has lately used. Such a call needs an accepted end that nothing else explains. A UDP server's end has no time of opening, so any socket with the new port, within 5 s, seems to explain it. A test shows that; it was not traced in the fleet.

**Options.** A narrower time would not do, since a summary dates all of a peer's traffic together. Leaving more ends unexplained would widen [a false seal](QM10-kept-connection-hides-a-backend.md). The fix is to list digests for connected sockets too, which was not attempted.

**Test.** `TestKnownIssueAReplacedUDPPortMakesItsServerUnknown` in `internal/seal`.
