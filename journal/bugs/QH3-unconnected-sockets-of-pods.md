# QH3: nothing seals while a pod uses a UDP socket that is not connected

State: fixed

**Found by** an independent test of the archive.

**How it showed.** A recorded pod called a recorded server with `ListenPacket(":0")` and `WriteTo`. Both addresses were unknown peers.

**Cause.** A pod's address is learnt from its sockets, and this one has a wildcard. Its writes name no destination, so there was no dialled end to pair.

**Fix.** A summary lists each such socket, with the 256 lowest digests that it wrote, and the lowest that it read from each private source. A request is recorded if a socket with its source port wrote those bytes within 2.5 s.
A reply is recorded if its bytes were written by a socket that had just read such a request of the reader's. If one writer's bytes come to a reader from two sources, neither counts.

| Rejected | Why |
|---|---|
| Pair by the port alone, as for connected sockets | One socket has many peers, and a recorded one that never answers would hide a stranger that does. |
| Read the pod's addresses in `/proc` | The agent need not share the host's PID namespace, and a translated address would still be unknown. |

**What was left in 0.7.** Equal bytes prove too little if every datagram is under 16 bytes, or the client's port is below 32,768 or is the server's, as in gossip. A reader that was paused finds no write, and a server that is busy with very many clients may not list it.
Such an address stays unknown until it is named or given to its host. A whole fix needs both addresses in the record of each write.
A stranger is missed if it sends the very bytes that a recorded socket sent in the same exchange, and those are lost. Translation hides where a datagram came from, so the logs are then those of a run with no stranger and no loss. Only undoing this fix would refuse both. Operators would then name their pods' whole range, which hides every stranger in it.

**In 0.8.** The matching that this page describes was [removed](../peers.md). Equal bytes no longer account for an address. A pod's address is read from its network namespace, or is in its host's range; a translated one is proved by the kernel, or declared.

**Test.** `TestAServiceIsSealedUntilItLeadsToAMachineThatHasNotEnrolled` in `test/fleet`; `TestAnUnconnectedSocketsRequestAndReplyHaveTheirBackend` in `internal/host/collect`.

**Cost.** Section 20 of a summary: up to 1.3 kB for each such socket and about 20 bytes for each source, before compression (reasoned). As for section 17, upgrade recorders and clients before the agents.
