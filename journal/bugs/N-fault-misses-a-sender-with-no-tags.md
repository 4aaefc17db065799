# N-fault-misses-a-sender-with-no-tags: a fault that names a recorded sender spares its connections that have no tags

State: open

**How it showed.** At 6d8862b, a delay, a reset and a partition `from: n1, to: n2` never fired on connections to a listener with `SO_REUSEPORT`, and `fault apply` gave no warning. They fired on the other transports that were tried. The window shows truly which messages passed.
**Cause.** A fault fires in the receiver, which knows the sender only from its tags. With none, the sender is `outside`, although a window later pairs the two ends.
**Tried.** `fault apply` now warns if a fault names a sender, and a process at either end has had a listener that gets no tags: one with `SO_REUSEPORT`, an inherited one, or one that a child may share. It cannot see NAT, a firewall, or a listener that opens later. The fault itself still spares those connections; a second one with `from: outside` reaches them, and those of real outside peers too.
Listing such a listener as it is was rejected: the directory has one entry for an address, and a client that finds one takes its peer to be recorded, though the kernel may give the connection to an outside program. Next: an entry for each process that shares the port, and a client that greets them all and tags only once one answers.
**Test.** `TestApplyWarnsOfAListenerThatGetsNoTags`, and for what remains `TestKnownIssueAFaultMissesASenderWithNoTags`, in `test/fleet`
**Cost.** A new field at the end of a ring's header, and one in a receipt. An older service or agent leaves them empty, and so gives no warning. Reasoned.
