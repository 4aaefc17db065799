# QM8: a pod that ended while its server was paused is still an unknown peer

State: fixed

**Found by** an independent test of the fix for [QH2](QH2-paused-server-and-an-ended-pod.md).

**How it showed.** That time stayed partial if the pod used a connected UDP socket, if the agents restarted, or if its first HTTP or gRPC call met the pause.

**Cause.** Two ends were tied by when they were opened. A UDP server's end has no such time, and a restarted agent had forgotten it. A late end also needed equal first bytes, which are not listed for a client of RPCs.

**Fix.** The bookmark keeps each socket's times. A server's datagrams are the pod's if it had read from that address and port, of 32,768 or above, while the pod ran. An end that has been traced to a pod also accounts for the address that the pod dialled.

**What was left in 0.7.** A call that waits over 5 s to be accepted, and is never answered, is not traced while its address is still its host's. An unrecorded client may have used that port meanwhile. The translated address is then unknown, unless it served another call within 225 s.

**In 0.8.** The matching that this page describes was [removed](../peers.md). The client's kernel names the backend whether or not that ever accepts. A pod's request that is accepted over 10 s after the pod has ended needs its host's range to be declared, since the address may by then be a stranger's.

**Test.** `TestAConnectionStaysWithTheHostThatHadItsAddress` and `TestPeersAreProvedOrDeclaredOnRandomNetworks` in `internal/seal`.

**Cost.** 23 bytes more in the bookmark for each untagged private socket.
