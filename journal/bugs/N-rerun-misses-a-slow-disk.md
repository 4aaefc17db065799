# N: a recorded stall of the disk vanished in a rerun

State: fixed

**Who found it.** A review of the journal.
**How it showed.** In a unit test, a sync that took 2 s live took 1 ms, with nothing listed.
**Cause.** Every blocking call took the median time of its kind.
**Fix.** A call that took 0.1 s more than twice that is as slow in the rerun. A control instead makes every such call of the host wait at that time, and must agree. A read or write cannot be made to wait, so one at a time when a recorded one waited is listed, and from 0.5 s on is a guess.
**Test.** `internal/rerun/simkernel/slow_test.go`
**Cost.** One more control in such a window.
