# N: a call of the driver crosses a new seccomp filter

State: fixed

**Found by** `TestALibraryOnlyBuildOutlivesItsOwnFilter`, once in CI.
**How it showed.** A service died of SIGSYS as it installed a filter that allows all of Go's own calls. Stock Go does not.
Beside 16 busy connections and a machine load of 400, it died in 10 of 60 runs of a library-only build, and in 23 of 60 of an exact build on all cores.
The kernel's audit log named `ioctl`, `epoll_pwait2`, `sendto`, `recvmmsg`, `fcntl`, `fstat` and `poll`: all the driver's.
**Cause.** [`kernel.Call` judges a call by the service's filters](QT3-own-filter-kills-the-service.md), but other threads went on while one was installed.

1. The installation is not modelled, so it was left to its asker or watched by the standby. The driver took that Pending answer for a failure, and forgot the filter until the result came.
2. A thread outside a turn could judge its call before the filter was noted, and make it afterwards: the quick path, the pollers, and the copier.
3. A worker's `poll`, for output to a full pipe, was never judged. With the first two fixed, that alone killed 1 of 60.

**Options.**

| Option | Outcome |
|---|---|
| Have `kernel.Call` note every call that is on its way | Not built. It also runs on Go's stacks, where a note that depends on other threads would make a replay's memory differ. |
| Stop the world | Not built. It stops neither the poller nor the copier, and a raw call cannot do it. |
| **No call is on its way while a filter is installed** | Chosen; see `shim/live/aside.go`. |

**Fix.** The filter is installed in the turn that notes it. Work outside a turn is counted, and a filter bars it and waits for it. The copier is ended first.
**Cost.** Two atomic operations for each read or write on the quick path, on a cache line that threads seldom share; not measured. An installation may wait 20 ms for the poller, or 1 s if output is waiting for its reader.
**Tests.** `TestAFilterMayComeWhileOtherThreadsAreBusy` and `TestALibraryOnlyBuildMayTakeAFilterWhileOtherThreadsAreBusy`, which could not fail every time before, and `TestAFilterWaitsForCallsOutsideATurnAndBarsNewOnes`.
