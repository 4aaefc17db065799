# Y8: one host diverts the fleet's connections

State: fixed

**How it showed.** A host's notice named a database's address with another port, and recorded clients dialled that port. In 0.2 such a notice could still take a listener's tags away, if its owner reached the recorders from another address.
**Cause.** Every agent believed one host's notice of a listener, and could not tell which was true.
**Fix.** Services dial only the port that they asked for ([tags travel apart](../agreeing-on-tags.md)), so no notice can divert a connection. Agents ignore an entry whose port for tags is outside `companion_ports`, or whose name is not just an address and a port. Where hosts claim one listener, agents believe the one that posted from its address. Failing that, the entry holds every claimed port, up to four. The client greets them all, at the address that it dialled, and keeps to the one that answers, which only the process that accepted the connection does. A claim with another fleet's or version's mark gives way to one of this fleet.
**Test.** `TestAHostCannotClaimAnothersListener`, `TestANoticeCanNameOnlyAnAddressAndACompanionPort` and `TestTheHostThatPostsFromAListenersAddressIsBelieved` in `agent`; `TestAClientGreetsEachPortOfADisputedListener` in `test/conformance`
**Cost.** Protocol: an entry can hold four ports, and every host must have the same `companion_ports`. A disputed listener's greetings, and the tags of its datagrams, are sent once for each claim (reasoned).
**Checked.** A host has one claim for each listener, so it takes four hosts' certificates to crowd out an owner. Letting the first claim stand would keep a pod's old entry against its successor, and would not stop a host that claims first.
