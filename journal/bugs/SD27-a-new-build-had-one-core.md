# SD27: a process that started afresh had one core

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** A racy pool of `GOMAXPROCS(0)` workers had one, so `rerun --binary` said `cured` and `test` exited 0.
**Cause.** The sandbox refuses `sched_getaffinity`.
**Fix.** The recorded `NumCPU` and default `GOMAXPROCS` are read from the checkpoint, kept in the incident, and written into the new process before any package's init. That works for binaries of earlier releases too. A stripped binary gets `GOMAXPROCS` in its environment, and is refused if it calls `NumCPU`.
**Test.** `TestOnlyAFixPassesAKeptIncident`
**Cost.** An older incident lacks its cores. `test` says so, and plays it twice more with eight.
