# N: a filter that fails both `poll` and `ioctl` hangs a connection

State: open

**How it shows.** A service installs a seccomp filter that answers `EPERM` to both calls. Its next exchange on an open TCP connection to a recorded peer never ends, or times out. Stock Go makes neither call there, and carries on.
A filter against either call alone is harmless. One that kills for them stops the recording first, and is harmless too. 0.7 hangs in the same way.

**Cause, by reading.** `socket.queued` and `socket.readable` (`internal/shim/live/stream.go`) ask the kernel whether input has come, and neither can report that it was refused.

**Why it is open.** It was [found](../breaking-the-invariants.md) too late to change the path of every read. The likely fix is to stop recording before such a filter, as for one that kills.

**Test.** `TestKnownIssueAFilterThatFailsPollAndIoctlHangsAConnection`.
