# N: a rerun serves each request twice if its connection had no tags

State: fixed

**How it showed.** Recorded clients made a new connection for each request, to listeners with `SO_REUSEPORT`. After a delay of 1 µs, 249 requests were served twice, and the fleet printed 5,927 lines where it had printed 5,032. Nothing listed said so.
**Cause.** The server took each recorded connection for an outside client's, which comes on schedule. The client, once it had left its log, dialled too.
**Fix.** When a client leaves its log, the untagged connections that it had yet to dial are withdrawn from their listeners. They are known by their addresses. Each new one goes to the listener that took its recorded twin, and has the latency of that one's handshake. Where NAT or a Unix socket hides the address, the recorded connection cannot be told from an outside client's, and the rerun lists that a request may be served twice.
**Test.** `TestAnUntaggedConnectionThatIsDialledAgainIsServedOnce` in `internal/rerun/simkernel`. The rerun that showed it prints 5,033 lines.
**Cost.** None.
**Checked.** It held for a connection to each request, on shared and inherited listeners. [It did not for pools](N-rerun-doubles-pooled-untagged-requests.md), which is fixed.
