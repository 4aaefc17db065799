# N: a filter that fails both `poll` and `ioctl` hangs a connection

State: fixed

**How it shows.** A service installs a seccomp filter that answers `EPERM` to both calls. Its next exchange on an open TCP connection to a recorded peer never ends, or times out. Stock Go makes neither call there, and carries on.
A filter against either call alone is harmless. One that kills for them stops the recording first, and is harmless too. 0.7 hangs in the same way.

**Cause, by reading.** `socket.queued` and `socket.readable` (`internal/shim/live/stream.go`) ask the kernel whether input has come, and neither can report that it was refused.

**Fix.** The driver falls back on `ppoll`, so that filter costs nothing. It also tries both forms as the process starts, and after each filter that the service installs. If neither is allowed, recording stops, as for a filter that kills.
A trial covers several filters together, which judging each program would not. Taking a refused poll for "ready" was rejected: a write to a full pipe would then block the thread.

**Test.** `TestAFilterThatFailsPollHangsNoConnection` in `test/conformance`.
