# QM2: a request that its recorded server never read went outside

State: partly fixed

**Found by** an independent test of the core.
**How it showed.** A server behind DNAT hung and was killed. Requests on connections that it never accepted were `outside`, and so was its address in `check`.
**Cause.** A whole window was taken to hold both ends of every connection.
**Fix.** A dialled socket that has had no answer is `unknown` if the fleet's summaries allow that its address leads to a recorded process. So are all the datagrams of a connected socket, if a recorded process may have read one.
**What is left.** An unconnected socket's untagged datagram is `outside` if nobody read it. The log lacks its destination.
**Tried.** Nothing in code. The rule for connected sockets would also doubt a socket's datagrams to true outside peers, which `TestARecordedPeersUntaggedDatagramsAreNotOutside` forbids. The fix is to log the destination, which changes the format.
**Test.** `TestARequestThatARecordedServerNeverReadIsNotOutside` and `TestALostDatagramOfASocketThatReachesARecordedServerIsNotOutside` in `internal/query/inspect`. Open: `TestKnownIssueALostDatagramOfAnUnconnectedSocketIsOutside`.
**Cost.** A socket that only writes, to an outside peer, is `unknown` if a recorded server accepted a connection from the same host and port.
