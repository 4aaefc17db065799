# QP4: a service's own masqueraded connection hides a backend that has not enrolled

State: fixed

**Found by** an independent test of the fixes to seals and membership.

**How it showed.** A pod kept two connections to a Service, one of whose backends had not enrolled. It kept a third to a recorded machine's own address, which was masqueraded with random ports. Time was sealed with ten answers a second from the stranger.

**Cause.** The third connection's accepted end had a replaced port, and passed for the stranger's. Only connections to the Service competed for it.

**Fix.** A connection to the accepting host's own address competes too, in the matching of [QP2](QP2-pool-behind-masquerade-stops-sealing.md), unless its first bytes are known to differ.

**What was left in 0.7.** A connection to another translated address does not compete. If every one did, a pool to a database that is opened at the same moment would leave sound time unsealed. There was no time to try it for served addresses alone.
A connection that was open when its agent was upgraded has no known opening, so any unexplained lasting end can pass for its own, even an unrecorded client's. Refusing those caused [QP5](QP5-upgraded-agent-stops-sealing.md).

**In 0.8.** The matching that this page describes was [removed](../peers.md). No accepted end accounts for a call any more.

**Test.** `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`; `TestAServiceIsSealedUntilItLeadsToAMachineThatHasNotEnrolled` in `test/fleet`.

**Cost.** A kept connection with a replaced port is an unknown peer if its host opened a kept RPC connection, at the same moment, to an unrecorded program at the backend's host.
