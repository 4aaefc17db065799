# A relay that took a client's port number was linked to that client

State: partly fixed

**How it showed.** A client sent the same bytes on each of some hundreds of sockets, through a relay on its own machine. In two runs of two, a few deliveries were linked, by chance, to a socket whose port the relay had used too.
**Cause.** An equal source address with another destination was taken for DNAT.
**Fix.** On loopback, a connection's two addresses must both agree. A datagram of under 16 bytes is not linked to one that was sent to another port.
**Limit.** A relay on the client's machine that calls from the same address which is not loopback still looks like DNAT, if its port and all its bytes are equal too.
**Test.** `TestARelayThatTakesAClientsPortIsNotThatClient` and `TestAShortDatagramIsNotLinkedToOneThatWentToAnotherPort` in `internal/query/inspect`; `TestARecordedPeerBehindARelayIsNotOutside` in `test/fleet`, which found it. Open: `TestKnownIssueARelayAtItsClientsAddressLooksLikeDNAT` in `internal/query/inspect`.
