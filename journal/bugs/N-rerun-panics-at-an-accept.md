# N-rerun-panics-at-an-accept: `rerun` panics if a process accepts on a connection

State: fixed

**How it showed.** Found in trials on unfamiliar services. A rerun of a fleet with a gnet server ended in a Go panic, with exit code 2. That server has an epoll loop of its own, whose answers a rerun can only copy from the recording, so it called `accept` on a descriptor that was no longer its listener.
**Cause.** The model took waiting bytes for a waiting connection.
**Fix.** The call fails with `EINVAL`, as in Linux.
**Test.** `TestAnAcceptOnAConnectionFails` in `internal/rerun/simkernel`
**Cost.** None.
**Checked.** A real service accepted on a socket that was not listening. The rerun did not panic, but the call failed with `EAGAIN`; it now fails with `EINVAL` too.
