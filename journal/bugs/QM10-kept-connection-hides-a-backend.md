# QM10: an unrecorded program's kept connection hides a backend that has not enrolled

State: fixed

**Found by** an independent test of peers behind address translation.

**How it showed.** A Service had one recorded backend and one on a machine that had not enrolled. An unrecorded program on the client's node opened a kept connection every 6 s. Twenty seconds were sealed, with 97 answers from that machine.

**Cause.** A translator may replace a client's port, so an accepted end that nothing explains can account for a call ([J4](J4-busy-host-hides-a-peer.md)). A lasting one accounted for every call that was opened within 5 s of it, however short.

**Fix.** It accounts only for a connection that has lasted too, and between whose dialling and first answer it was accepted. Each such connection to one address needs an end of its own.

**What was left in 0.7.** A call is still taken for one whose port was replaced if an unrecorded client of its host reaches a recorded server just then, and both last or the call's port had lately led to a recorded process. That is between 10 ms before its dialling and 10 ms after its first answer; or for UDP, to an address that also serves TCP, within 5 s.
The summaries are then those of a replaced port. Refusing those was tried for J4, and left sound time unsealed on any busy node.

**In 0.8.** The matching that this page describes was [removed](../peers.md). No accepted end accounts for a call any more.

**Test.** `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`; `TestAServiceIsSealedUntilItLeadsToAMachineThatHasNotEnrolled` in `test/fleet`.

**Cost.** At first it left sound time unsealed: see [QP2](QP2-pool-behind-masquerade-stops-sealing.md) and [QP5](QP5-upgraded-agent-stops-sealing.md).
