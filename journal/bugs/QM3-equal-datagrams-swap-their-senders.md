# QM3: equal datagrams from one port on two machines swapped their senders

State: fixed

**Found by** an independent test of the core.
**How it showed.** Two members sent one heartbeat from one port. 80 of 600 deliveries named the other member, `linked_by: tag`, with no fault.
**Cause.** A tag's sum covers the bytes and the source port. The reader took the first equal tag, though two senders' tags and datagrams can come in different orders.
**Fix.** The reader keeps the IP address that each tag came from, and prefers the datagram's. A tag from another address names nothing. Nor does one that another process's tag equals at the same address, as on loopback and Unix sockets. The same run now names no wrong sender in 600.
**Rejected.** Adding the address to every sum: services that 0.6 built would match none.
**Test.** `TestEqualDatagramsDoNotSwapTheirSenders` in `internal/shim/live`
**Cost.** A read walks all its socket's queued tags. A socket that is bound to another address than its machine's route gives has links by `connection` only, and its repeated datagrams are `unknown`. No format changes.
