# L16: a hardened unit dies at start

State: fixed

**How it showed.** `SystemCallFilter=~@resources`, `LimitFSIZE` and `LimitAS` each killed a service that runs well as stock Go.
**Cause.** The shim made its calls, files and mappings without asking whether it might.
**Fix.** It reads its limits before it maps anything, and under a seccomp filter a child tries the calls first. It does without `sched_setscheduler`, and without the copier if files are limited. If it cannot record, the service runs as stock Go and is a hole.
**Test.** `TestAHardenedServiceRuns` in `test/conformance`
**Cost.** Reasoned: two more forks at start under a seccomp filter, each under a millisecond.
**Checked.** The change was read for siblings, and its case was run again and passed.
