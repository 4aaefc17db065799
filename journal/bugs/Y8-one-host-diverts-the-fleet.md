# Y8: one host diverts the fleet's connections

State: partly fixed

**How it showed.** A host's notice named a database's address with another port, and recorded clients dialled that port.
**Cause.** Every agent believes every host's notice of its listeners, and clients dialled the port in it.
**Fix.** Services now dial only the port that they asked for ([tags travel apart](../agreeing-on-tags.md)), so no notice can divert a connection. Agents also ignore an entry whose port for tags is outside `companion_ports`, or whose name is not just an address and a port. Recorders note the address from which a notice came, and where hosts claim one listener, agents believe the one that posted from its address. A host can still claim a listener whose owner reaches its recorders from another address, as behind a gateway or on a pod network. That costs those connections their tags.
**Test.** `TestANoticeCanNameOnlyAnAddressAndACompanionPort` and `TestTheHostThatPostsFromAListenersAddressIsBelieved` in `agent`; `TestKnownIssueAHostCannotClaimAnothersListener` there is expected to fail
**Cost.** Protocol: one field in a notice. Every host must have the same `companion_ports`, or connections between them have no tags (reasoned).
**Checked.** By reading: a false entry changes only the port to which tags go, at the address that the service dialled, within `companion_ports`. Letting the first claim stand would keep a pod's old entry against its successor, and would not stop a host that claims first.
