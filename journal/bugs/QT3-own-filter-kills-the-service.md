# QT3: a service's own seccomp filter kills it for the driver's calls

State: partly fixed

**Found by** an independent test of the driver.
**How it showed.** Once started, a service installed a filter that kills for `openat`, and opened nothing more. Recorded, it died of SIGSYS within a second.
**Cause.** The driver opens `/proc/self/statm`, among others. It tries its calls only under the filters that are there as it starts (`shim/live/filter.go`).
**Options.**

| Option | Outcome |
|---|---|
| Stop recording before any filter that may kill for a call on a list | Not enough by itself. The runtime still needs the driver, which goes on making calls, and a list of them would rot: there are over 300 call sites. |
| Add a rule to the filter that allows the driver's instruction | Rejected. That opens the service's sandbox to whoever can jump there. |
| **Run the filter in `kernel.Call`** | Chosen. Where it would kill, trap or notify, the driver gets `EPERM` and the call is not made. The service's own calls go by `kernel.Pass`, and are punished as in stock Go. |

**Fix.** The first such refusal, or a filter against a call that recording cannot do without, makes the driver passive (`shim/live/own_filter.go`): a hole for the rest of the process's life, all cores, and reads and writes made as they stand.
That last part is needed because the driver substitutes `recvfrom` for `read` and `sendto` for `write`, which a list of Go's own calls lacks. Its fallback from `epoll_pwait2` was `epoll_wait`, which such a list lacks too.
A filter that never meets the driver costs only the messages level until the next checkpoint, as before. One that a locked goroutine installs for its own thread is applied only there.
The assembly that moved the driver to a locked goroutine's thread called `arch_prctl`, and had no way to fail. That thread now gets a thread-local slot of its own from `clone`, so a move makes no such call.
A library-only build follows the `seccomp` and `prctl` calls of package syscall. If such a filter forbids what recording needs, the process goes on as stock Go, in a hole.
It cannot judge a filter that `AllThreadsSyscall` installs, or any on arm64, so it stops recording before those. That was not run on arm64.
**Left.** It does not see a filter of C code, and no design within the process can: to learn of a filter takes a system call, for which the filter may kill.
A binary could define `prctl` and `syscall` itself, and so see the filters that come through the C library. That would put a wrapper around every such call of every service with cgo, and still miss inline assembly, so it was not built.
**Tests.** `TestAServiceOutlivesItsOwnFilter` in `test/conformance`, and `TestAFilterIsJudgedAsLinuxJudgesIt` in `internal/shim/kernel`, which compares 40 random programs with the kernel. `TestALockedGoroutineOutlivesAFilterAgainstArchPrctl` and `TestALibraryOnlyBuildOutlivesItsOwnFilter` have the later fixes. `TestKnownIssueAFilterOfCCodeKillsTheService` shows what is left.
**Cost.** One load and branch in each of the driver's calls, and a run of the filter once there is one (reasoned).
