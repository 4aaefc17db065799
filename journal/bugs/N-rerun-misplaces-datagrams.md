# N: a rerun loses refusals, and gives datagrams to the wrong socket of a port

State: fixed

**How it showed.** Found by a review of the fixes for [refused datagrams](N-rerun-refuses-no-datagram.md) and [copies of sockets](N-rerun-fails-new-copies-and-pairs.md). A UDP socket that was connected before the checkpoint was never refused. Two sockets of one process that share a port read each other's datagrams. Nothing was listed.
**Cause.** A checkpoint does not mark a datagram socket as dialled, and does not tell a copy from a socket that shares the port. Recorded refusals were dropped by their time, and not by their cause.
**Fix.** A socket with a peer's address is refused. A recorded refusal is dropped if its datagram was yet to be sent. Datagram sockets of a checkpoint are kept apart; a new datagram goes to one that was read live, which is assumed. So is which of two listeners of one process accepts.
**Test.** Those in `datagrams_test.go` in `internal/rerun/simkernel`
**Cost.** None.
