# O31: a service needs up to 45% more memory under GOMEMLIMIT

State: fixed

**Found by** a review of the journal.
**How it showed.** Fifty goroutines replaced objects of 1 kB in a live heap, with `GOGC=off` and a limit of 100 MiB. The table has the peak resident size in MB, from one run each on a busy machine.

| Live heap, as asked for | Stock, `GOMAXPROCS=1` | Recorded, before | After |
|---|---|---|---|
| 60 MB | 104 | 117 | 92 |
| 85 MB | 127 | 161 | 130 |
| 140 MB | 209 | 277 | 210 |

**Cause.** While Go's limiter is on, [assists resumed](L18-heap-outruns-limit.md) only a quarter over the goal. What is allocated in a cycle counts as live in the next, so that margin was paid twice.
**Fix.** They resume a sixteenth over it (`guest/runtime/reprise_collector.go`). Some margin must stay, or a service whose live heap is over its limit would do nothing but collect.
**Test.** `TestAHeapThatIsOverItsLimitHoldsLittleGarbage` in `test/conformance`.
**Cost.** Such a service collects more often. The last row took 4.4 s, against 2.8 before and 4.1 in stock Go; the first took 3.5, 2.6 and 1.1.
