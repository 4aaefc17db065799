# N: writes to a file in a socket's place are listed as sends

State: fixed

**How it showed.** C code put `/dev/zero` at a connection's descriptor with `dup2`. `find` listed Go's next write as a send to the connection's peer.
**Cause.** A library-only build sees no call of C code, and a write is recorded before it is made.
**Fix.** In a build with C code, the driver asks the kernel whether the descriptor is still a socket before each read or write, and forgets the socket if not. It misses another socket in that place, and a file that comes between the check and the write.
**Test.** `TestCCodeMayPutAFileInASocketsPlace` in `test/conformance`.
**Cost.** One `getsockopt` for each such call, or two in a full turn, in those builds only. It was not measured.
**Checked.** The test fails without the fix.
