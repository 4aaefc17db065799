# N: a rerun takes a connection's second descriptor for another connection

State: fixed

**How it showed.** A real service used a connection through `File` and `net.FileConn`. Every rerun failed with "this is a bug in Reprise". So did 0.3.
**Cause.** The shim gives all descriptors of a connection the same tags. A rerun paired one of them with the peer, and dropped what was written to the others.
**Fix.** Descriptors that a checkpoint lists for one end of a connection, or that `dup` or `fcntl` makes for it, share one socket. Of `F_DUPFD`, only the form that Go uses, with 0 as its least number, is recognised.
**Test.** `TestARerunCarriesTheWritesOfACopiedDescriptor` in `internal/rerun/simkernel`
**Cost.** None.
**Checked.** A server that reads one copy of a connection and writes another was rerun. Only the newest descriptor was woken, and a copy made after the change failed: see [N-rerun-fails-new-copies-and-pairs](N-rerun-fails-new-copies-and-pairs.md).
