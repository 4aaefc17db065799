# N-rerun-cuts-a-call-short: a rerun hangs a stream after a short call, and assumes nothing

State: fixed

**How it showed.** Found by a review of [the same fix in the live driver](N-shim-answers-for-a-stream.md). Two services wrote from `RawConn` callbacks that wait after a short call. Live they finished about 130 exchanges.
Rerun with a delay of 1 ms, they stopped for good within 20, over TCP with nothing assumed or unanswered.
Unit tests showed its siblings: a `sendmsg` sent only 64 KiB, a callback that waits after a short read hung, and so could a read after a short peek.
**Cause.** The model cut every write on a stream at 64 KiB, and every read at the end of a write, and gave no Wakeup afterwards. A short peek also cancelled the Wakeup for what it had seen, though a read that follows one marked `Dry` waits for that.
**Fix.** A write of over 64 KiB is followed by `Writable`, and a short read by `Readable` if there is more. Only a TCP `write` or `writev` is cut at 64 KiB; any other is cut at the size of Linux's default buffer.
A peek cancels nothing unless the process has been woken already.
**Test.** `TestAWriteInARerunIsWholeOrFollowedByAWakeup`, `TestAShortReadInARerunIsFollowedByAWakeup` and `TestAPeekInARerunDoesNotTakeThePlaceOfAWakeup` in `internal/rerun/simkernel`.
**Cost.** A rerun has a few more Wakeups. Recording is unchanged.
**Checked.** One window in which both reruns had hung, over TCP and a Unix socket. Both now run to its end, through 25 pairings of ways to write and to read.
A tester echoed 300 kB, sent by `writev`, over new TCP connections of both families and a Unix socket. In reruns with delays of 1 ms and 300 ms, about 170 exchanges after the change all ended with the right bytes. Both reruns replayed.
