# N: in a rerun, a datagram to a process that has ended is lost without an error

State: fixed

**How it showed.** Found by a developer of reruns. Live, a call over a Unix datagram socket to a crashed service failed at once. In a rerun with a delay of 1 µs it waited for its timeout, and so did its caller, with nothing listed.
**Cause.** The model refused only streams.
**Fix.** On a Unix socket, the connect or the send fails with ECONNREFUSED. A connected UDP socket gets that error at its next read or write after a round trip, which is assumed if the other process was on another host. Recorded refusals of datagrams that the process had yet to send are not played.
**Test.** `TestADatagramToAProcessThatHasEndedIsRefused` in `internal/rerun/simkernel`
**Cost.** None.
**Checked.** A real service wrote to a port that it had closed, and got the same five results as live. A socket from before the checkpoint [was never refused](N-rerun-misplaces-datagrams.md).
