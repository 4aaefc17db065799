# N-shim-answers-for-a-stream: recording hangs a service's stream, or loses its bytes

State: fixed

**How it showed.** Found by a tester of the clients, against stock builds. A write that had to wait for room never woke while the result of `conn.File()` was open, or if it was a direct `sendfile` or `splice`. Nor did a read that a fault had held on such a connection.
`WriteMsgUnix` sent part of a write that Linux takes whole. A `RawConn` callback that took a short write to mean "full" waited for ever. `MSG_PEEK` never saw a second write. Bytes behind an urgent mark were not read.
Its siblings: a callback that took a short read to mean "empty" hung, so did a read under `SO_RCVLOWAT`, `SO_PEEK_OFF` gave other bytes, and closing a watched copy hid the connection from faults.
**Cause.** The driver answered for the kernel. It dropped `Writable` unless it had itself seen a write refused, woke one descriptor of a socket, shortened calls without giving the edge that a short call promises, and took a short TCP read to have emptied the socket.
**Fix.** `Writable` is always passed on. Each descriptor is watched and woken on its own. Only a TCP `write` or `writev` is shortened to fit, and a call that the driver has shortened is followed by a fresh edge. The kernel is asked whether a socket is empty.
A peek is left whole, in a rerun too, and `SO_PEEK_OFF` ends a connection's tags.
**Test.** In `test/conformance`, `TestSocketsAnswerAsInStockGo` with `copiedwrite`, `directsendfile`, `shortwrite`, `wholewrites`, `shortread`, `widepeek`, `peekoffset`, `readmark` and `urgent`.
`TestAHeldReadIsWokenOnEachDescriptor` in `internal/shim/live`, and `TestAPeekInARerunSeesEachWriteAsItComes` in `internal/rerun/world`.
**Cost.** One `poll` for each short TCP read from outside, and one `epoll_ctl` for each shortened call. The log has more Wakeups, most of all on Unix streams, where a peer's read makes the writer writable. A peek at several writes names none, and its bytes are stored. No format changed.
**Checked.** The tester's four scripts. kTLS and SCTP were not run.
