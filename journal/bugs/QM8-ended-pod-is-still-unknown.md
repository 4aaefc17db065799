# QM8: a pod that ended while its server was paused is still an unknown peer

State: partly fixed

**Found by** an independent test of the fix for [QH2](QH2-paused-server-and-an-ended-pod.md).

**How it showed.** That time stayed partial if the pod used a connected UDP socket, if the agents restarted, or if its first HTTP or gRPC call met the pause.

**Cause.** Two ends were tied by when they were opened. A UDP server's end has no such time, and a restarted agent had forgotten it. A late end also needed equal first bytes, which are not listed for a client of RPCs.

**Fix.** The bookmark keeps each socket's times. A server's datagrams are the pod's if it had read from that address and port, of 32,768 or above, while the pod ran. An end that has been traced to a pod also accounts for the address that the pod dialled.

**What is left.** A call that waits over 5 s to be accepted, and is never answered, is not traced while its address is still its host's. An unrecorded client may have used that port meanwhile. The translated address is then unknown, unless it served another call within 225 s.

**Test.** `TestAnEndedPodsDatagramsAndFirstCallAreRecorded` in `internal/seal`; `TestARestartedAgentKnowsWhenAConnectionWasOpened` in `internal/host/collect`; open: `TestKnownIssueALoneCallToAPausedServerMakesItUnknown` in `internal/seal`.

**Cost.** 23 bytes more in the bookmark for each untagged private socket.
