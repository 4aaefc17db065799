# N: a long seed of the simulation does not repeat exactly

State: fixed

**How it showed.** `TestStory` said `two runs differ` for seeds 3701423 and 2301437. Both restart a cluster with wrong clocks, and are the longest kind of run. A kept seed of that kind could have failed CI by chance.
**Cause.** It was in the simulation, not the product. The collector was taken to be off, but such a run allocates several GB, so the memory limit started it 12 to 17 times, at moments that real time decided. With that fixed, runs still differed now and then. Three more things in Go's runtime depend on real time or on the thread: each thread's own random numbers, the scavenger's place in the run queue, and a mutex that is handed over after 1 ms.
**Fix.** The collector runs every 4 simulated seconds, while all else waits, and the limit is 1.5 GiB. The simulation's runtime has one stream of random numbers, no scavenger, and no such handover. Which of the first two ended the differences was not found out. Seed 2301437 then made the same 190,000 calls in the same order 14 times of 14, on a loaded machine.
**Test.** `TestALongRunIsCollectedOnlyAtFixedTimes` in `test/simulation`
**Cost.** None to the product. Each seed's run has changed.
**Checked.** By reading: no check, limit on time or seed was dropped or changed. The higher limit on memory only decides when the collector starts.
