# N-shim-answers-for-a-stream: recording hangs a service's stream, or loses its bytes

State: fixed

**How it showed.** Found by a tester of the clients, against stock builds. A write that had to wait for room never woke while the result of `conn.File()` was open, or if it was a direct `sendfile` or `splice`. Nor did a read that a fault had held on such a connection.
`WriteMsgUnix` sent part of a write that Linux takes whole. A `RawConn` callback that took a short write to mean "full" waited for ever. `MSG_PEEK` never saw a second write. Bytes behind an urgent mark were not read.
Its siblings: a callback that took a short read to mean "empty" hung, so did a read under `SO_RCVLOWAT`, `SO_PEEK_OFF` gave other bytes, and closing a watched copy hid the connection from faults.
**Cause.** The driver answered for the kernel. It dropped `Writable` unless it had itself seen a write refused, woke one descriptor of a socket, shortened calls without giving the edge that a short call promises, and took a short TCP read to have emptied the socket.
**Fix.** `Writable` is always passed on. Each descriptor is watched and woken on its own. Only a TCP `write` or `writev` is shortened to fit, and a call that the driver has shortened is followed by a fresh edge. The kernel is asked whether a socket is empty.
A peek is left whole, in a rerun too, and `SO_PEEK_OFF` ends a connection's tags.
**Test.** In `test/conformance`, `TestSocketsAnswerAsInStockGo` with `copiedwrite`, `directsendfile`, `shortwrite`, `wholewrites`, `shortread`, `widepeek`, `peekoffset`, `readmark` and `urgent`.
`TestAHeldReadIsWokenOnEachDescriptor` in `internal/shim/live`, and `TestAPeekInARerunSeesEachWriteAsItComes` in `internal/rerun/simkernel`.
**Cost.** One `poll` for each short TCP read from outside, and one `epoll_ctl` for each shortened call. The log has more Wakeups, most of all on Unix streams, where a peer's read makes the writer writable. A peek at several writes names none, and its bytes are stored. No format changed.
It took turns with its parent on a quiet machine of 32 cores, with `bench fleet -processes 60 -checkpoint-every 10s -epochs 3` on 24 of them and `bench latency -scenarios plain` on the rest.
In three runs the log went from 31.8–32.2 B a message to 32.6–33.1, and the services' CPU from 7.9–8.5 ms a request to 8.3–9.0. Checkpoints were no larger, though they were by a third in three runs of one epoch, which is not explained.
In all six, recording added 0.2 to 1.0 ms at p99, before and after. At p99.9 it added at most 1.84 before; after, 2.05 once and otherwise at most 1.11.
**Checked.** The tester's four scripts. kTLS and SCTP were not run.
A review ran 36 reproducers of socket bugs and hangs, of which 35 passed and one could not be timed, and Go's own tests of `net`, `net/http`, `os` and `syscall`: 1,140 ran, none diverged, and only the six that insist on `sendfile` or `splice` failed.
It also sent up to 2.5 MB each way over TCP and Unix sockets, to recorded and to stock peers, through 25 pairings of whole, short, vectored and peeking calls and copied descriptors, with and without a delay.
No byte was wrong in about 3,900 exchanges, and four windows replayed exactly. [Their reruns hung](N-rerun-cuts-a-call-short.md), which is fixed.
