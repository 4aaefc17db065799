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
**Filters of C code (KB37).** When C's linker links a library-only build, `reprise build` has it wrap `prctl`, `syscall` and `seccomp_load` (`instrument/wrappers.c.txt`). A wrapper leaves the filter in a variable of the runtime, and waits until the relay has shown it to the driver, which judges it like any other. That took 19 to 31 ms with libseccomp 2.5.4. A filter for one thread that never runs Go is ignored.
The wrapper does not call Go: a C thread that has done so makes calls as it ends, for which its filter may kill. Defining those functions in the binary would also reach shared libraries, but would bypass a sanitizer's or a preloaded library's own, even unrecorded.
At first the wrapper of `seccomp_load` exported the program to a `memfd_create`, and a test of the fix found that an earlier filter may kill for that. The driver now gives it a file in the host folder, and the wrappers make only calls that Go's runtime makes.
It was run with a static link, gold, `g++`, PIE and Go 1.27. If the link fails with the wrappers, it is made without them.
**Left.** A filter by inline assembly, or by another shared library's own call, is not seen. For the first no design within the process can do better: to learn of a filter takes a system call, for which the filter may kill.
**Tests.** `TestAServiceOutlivesItsOwnFilter` in `test/conformance`, and `TestAFilterIsJudgedAsLinuxJudgesIt` in `internal/shim/kernel`, which compares 40 random programs with the kernel. `TestALockedGoroutineOutlivesAFilterAgainstArchPrctl` and `TestALibraryOnlyBuildOutlivesItsOwnFilter` have the later fixes. `TestAServiceOutlivesAFilterOfItsCCode` has the wrappers, and `TestKnownIssueAFilterOfInlineAssemblyKillsTheService` shows what is left.
**Cost.** One load and branch in each of the driver's calls, and a run of the filter once there is one (reasoned).
