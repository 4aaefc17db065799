# O24: on a crowded host, a rerun with offload serves fewer calls than live

State: fixed

**Who found it.** A review of the journal.
**How it shows.** With offload forced, 8 reruns of a gRPC server served 63 to 100% of the live calls. With six such tests on two cores, 24 served 27 to 125%, and two of them under half. A verdict's first control, and that of `diff`, show what this alters.
**Cause.** Probably that a stretch's time includes its thread's waits for a core. One mean rate spreads those over all stretches, and the process's stalls are applied as well.
**Tried.** The rate of the quicker half of the nearby stretches. The 24 reruns then served 121 to 374%, which is as wrong the other way. A log does not have a stretch's CPU time.
**Not reproduced.** `TestRerunCarriesOn/pprof`, which has no offload, once served 45%. In 36 runs, 24 of them on the crowded cores, the least was 75%.

**Fix.** Both tries had one rate for all. A wait for a core belongs to a time and a thread, as a process's stalls do. So the quicker half gives the speed, the rest of each recorded stretch is a wait, and a rerun's stretch in that slot stands still for just that time (`Offloading.Ends`).

Fifteen recordings with offload forced were each rerun under five models, on 32 cores with a load of about 100 to 300. The figures are the calls served, in % of those served live in the same time. The programs were `grpc` and `computing`, by turns.

| Model | Least | Most | Mean distance from 100 |
|---|---|---|---|
| One mean rate, as before | 96 | 343 | 43 |
| The quicker half's rate | 98 | 372 | 50 |
| Each recorded stretch's own rate for its time, and the mean between them | 85 | 115 | 9 |
| The same, with the quicker half's between them | 90 | 139 | 10 |
| **The quicker half's rate, and waits at their times** | 90 | 127 | 7 |

The first guess at the symptom was too narrow: on these recordings the old model mostly served too many calls, and not too few. The last three differ by little. The chosen one also holds up a stretch of few checks that begins during a wait.
**Test.** `TestAWaitForACoreSlowsOnlyTheStretchThatMeetsIt` in `internal/rerun/baseline`
