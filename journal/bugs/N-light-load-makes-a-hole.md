# N-light-load-makes-a-hole: a service at a tenth of a core takes all cores

State: fixed

**How it showed.** An HTTP server that made 20 large JSON replies a second, or 50 with gzip, used 8 to 18% of a core in stock Go. Recorded, it took all cores within 9 s, which breaks every window of the fleet while that load lasts. So did a witness with light handlers, when a crowded host starved it for 7 s. No release had this.
**Cause.** The rule for late replies of [K17](K17-never-leaves-one-core.md) had no least load. Handlers of a few ms overlap several times a second under almost any traffic.
**Fix.** Late replies count only if the process used 40% of a core meanwhile, or had work for two thirds of ten times `outgrow_after`. It returns to one core under 30%, even if its load has not halved.
**Test.** `TestLateRepliesUnderALightLoad` in `internal/shim/overload`
**Cost.** Under 40% of a core, replies that overlap are late by each other's computing, as in 0.2. A host too busy to give a process that much keeps it on one core for 30 s.
Measured at a load average of 400 on 32 cores, where a thread got about a fifth of a core: the servers that needed under a tenth stayed recorded. Most that needed more had replies seconds late, and left after 30 s.
