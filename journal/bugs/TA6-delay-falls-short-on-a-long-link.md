# TA6: a delay fell short by the time on a real link

State: fixed

**Found by** a test of faults between machines.

**How it showed.** Across a link of 90 ms, a delay of 100 ms made TCP writes and datagrams 10 ms later. HTTP requests were 100 ms later.

**Cause.** A hold counts from a write's arrival, so that those behind it are no later than it. That was taken to be its stamp, plus the stand-in's simulated delay, which a real fleet lacks.

**Fix.** From another host it counts from when the write's tag came, if that is later.

**Test.** `TestADelayDoesNotCountTheTimeOnALongLink` in `internal/shim/live`.

**Cost.** Eight bytes for each queued tag. A process that is busy as the tag comes makes the delay that much longer.
