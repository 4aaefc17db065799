# Go's own tests, recorded

Each single-file program under `GOROOT/test`, and each test of 38 standard packages, was built by `go build` and by `reprise build`, run, recorded and replayed. The commit is 0f9ad99.

| | Built | Behaved as stock | Exact | Hole | Diverged |
|---|---|---|---|---|---|
| Programs and standard packages | 3,630 | 3,614 | 3,621 | 9 | 0 |
| The runtime's own tests | 469 | 453 | 461 | 3 | 5 |

The first row's 16 differences were known beforehand: most are tests that insist on `sendfile` or `splice`, or that profile loops inside `runtime/pprof`.

The runtime's tests call its internals, which a service cannot import. The five that diverged were stopped by the sandbox as they made a system call behind the port, and the replay said so with exit 4.
Most of the 16 that misbehaved inject debugger calls, signal one thread, or spin inside the runtime, where there are no preemption checks. Three read the scheduler's metrics, and find no idle time or no pause. [None of them shows a bug](bugs/O48-tests-of-the-runtime.md).

## Run again for 0.5

At 22cdb2a, 3,630 programs were built. Of those, 3,614 behaved as stock, 3,620 replayed exactly, 10 made a hole, and none diverged. The 16 differences are the known ones. The runtime's own tests were not run again.

## Run again for 0.8

Just after fb786034, 3,628 programs were built. Of those, 3,611 behaved as stock, and all replayed exactly. Sixteen differences are the known ones.
The other was `test/noinit.go`: a tight loop's count kept an `init` function that holds only `for false {}`. Such a loop now has no count.
