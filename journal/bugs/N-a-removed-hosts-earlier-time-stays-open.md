# N: time stays open for a sender on a host that was fenced twice, and then removed

State: fixed

**How it showed.** A fresh seed of the simulation. A host was fenced before it had stored anything, joined again, was fenced again and was removed. Its readers' time stayed open for ever, waiting for "the log of this unknown sender".
**Cause.** A sender that no summary names is awaited while a fenced host may yet name it. Only a removal of that same membership ended the wait.
**Fix.** Any later removal of the host does. The time is then broken, and a partial pull does not wait for it.
**Test.** `TestASenderThatMayBeOnAFencedHostIsAwaited` in `internal/seal`
