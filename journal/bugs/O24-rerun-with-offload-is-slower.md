# O24: on a crowded host, a rerun with offload serves fewer calls than live

State: open

**Who found it.** A review of the journal.
**How it shows.** With offload forced, 8 reruns of a gRPC server served 63 to 100% of the live calls. With six such tests on two cores, 24 served 27 to 125%, and two of them under half. A verdict's first control, and that of `diff`, show what this alters.
**Cause.** Probably that a stretch's time includes its thread's waits for a core. One mean rate spreads those over all stretches, and the process's stalls are applied as well.
**Tried.** The rate of the quicker half of the nearby stretches. The 24 reruns then served 121 to 374%, which is as wrong the other way. A log does not have a stretch's CPU time.
**Not reproduced.** `TestRerunCarriesOn/pprof`, which has no offload, once served 45%. In 36 runs, 24 of them on the crowded cores, the least was 75%.
**Test.** `TestKnownIssueAStretchThatWaitedForACoreSlowsTheOthers` in `internal/rerun/baseline`
