# N-unix-packet-read-before-its-write: a packet on a Unix socket is stored as read before it is written

State: fixed

**How it showed.** Between two recorded processes that used `unixpacket`, 40 of 152 deliveries were stored before their sends, and marked as unordered.
**Cause.** Such a socket has no tags, and its writes were stamped when the call returned. The reader often runs sooner.
**Fix.** An untagged write to a Unix socket is stamped with the time at which it began, and both ends have the machine's clock. Such sockets have since been [given tags](N-unix-packets-taken-for-outside.md).
**Test.** `TestAnUntaggedWriteToAUnixSocketHasTheTimeAtWhichItBegan` in `internal/shim/live`
**Cost.** None.
**Checked.** Four processes on two hosts of one machine exchanged 652 packets, and none was stored before its send. The test fails without the fix.
