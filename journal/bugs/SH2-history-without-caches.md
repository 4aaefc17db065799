# SH2: a history without caches replays the fleet many times

State: fixed

**Found by** a test of large fleets on one machine.

**How it showed.** The caches reached only part of the searched time. A history among 90 processes dealt 17 times the recorded events, and ran 1,317 processes at once on one worker.

**Cause.** Each process failed alone, and those that failed within 300 ms were dealt again with their senders. So each 300 ms made another task of the whole fleet, which also ran an epoch on each core.

**Fix.** Once a process needs another that lacks frames, the hosts of all that still run alone are asked for two frames of each segment. Those that lack them join the same task at once. A task of many processes runs one epoch at a time. See [rebuilding reads](../rebuilding-reads.md).

**Test.** `TestProcessesThatNeedEachOtherAreDealtOnceWheneverEachFails` in `internal/query/fleetsearch`.

**Cost.** None. The case now deals 2.1 times the recorded events, of which half only fail alone, and runs 90 processes at once, in 33 s of CPU where it took 324.
