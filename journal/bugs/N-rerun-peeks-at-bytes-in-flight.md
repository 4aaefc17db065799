# N: a rerun fails if bytes that were in flight at a checkpoint are peeked at

State: fixed

**How it showed.** A real service read a stream with `MSG_PEEK` before each read. Every rerun failed with "this is a bug in Reprise". So did 0.3.
**Cause.** Bytes that a recorded peer had sent before its checkpoint were queued once for the peek and once for the read.
**Fix.** A peek and the read that takes its bytes are one input. A derived window marks its own peeks.
**Test.** `TestARerunDoesNotDeliverPeekedBytesTwice` in `internal/rerun/simkernel`
**Cost.** None.
**Checked.** Fourteen kinds of stream (peeked at, copied, half closed, reset and dialled again, over TCP, TLS and Unix sockets) were rerun in three windows, and those reruns rerun again. No byte was wrong, and a delay of 0 changed nothing.
