# QM2: a request that its recorded server never read went outside

State: fixed

**Found by** an independent test of the core.
**How it showed.** A server behind DNAT hung and was killed. Requests on connections that it never accepted were `outside`, and so was its address in `check`.
**Cause.** A whole window was taken to hold both ends of every connection.
**Fix.** A dialled socket that has had no answer is `unknown` if the fleet's summaries allow that its address leads to a recorded process. So are all the datagrams of a connected socket, if a recorded process may have read one.
An unconnected socket's write now [logs its destination](../udp-segments.md). It is `unknown` if a recorded socket was bound there, or read another of its datagrams to that address.
**Rejected.** Doubting all of an unconnected socket's datagrams would also doubt those to true outside peers.
**Test.** `TestARequestThatARecordedServerNeverReadIsNotOutside` and `TestALostDatagramOfASocketThatReachesARecordedServerIsNotOutside` in `internal/query/inspect`. `TestALostDatagramGoesByItsDestination` there.
**Cost.** A socket that only writes, to an outside peer, is `unknown` if a recorded server accepted a connection from the same host and port.
