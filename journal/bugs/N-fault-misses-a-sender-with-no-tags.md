# N-fault-misses-a-sender-with-no-tags: a fault that names a recorded sender spares its connections that have no tags

State: open

**How it showed.** At 6d8862b, a delay, a reset and a partition `from: n1, to: n2` never fired on connections to a listener with `SO_REUSEPORT`, and `fault apply` gave no warning. They fired on the other transports that were tried. The window shows truly which messages passed.
**Cause.** A fault fires in the receiver, which knows the sender only from its tags. With none, the sender is `outside`, although a window later pairs the two ends.
**Tried.** Nothing yet. A dialler could greet every process that shares the port, or `fault apply` could warn that the receiver has such a listener. Meanwhile, a second fault with `from: outside` should reach those connections, and those of real outside peers too.
**Test.** `TestKnownIssueAFaultMissesASenderWithNoTags` in `test/fleet`
**Cost.** None.
