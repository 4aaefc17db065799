# TC10: a spool that was set aside has nothing of a service that others called

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** After the documented steps, the spare recorders gave none of a process that a recorded service on another host had called.

**Cause.** A log has no bytes of a tagged read. Those are in the sender's log, which the spares lack, and in the host's cache, which was not copied.

**Fix.** The cached frames of such runs are set aside too, as uploads of their summary.

**Test.** `TestCachedReadsAreSetAsideWithTheirSummary` in `internal/host/agent`.

**Cost.** The folder is larger. Frames are copied until it has half of `spool_size`; with no cache, or beyond that, such a process still needs its senders.
