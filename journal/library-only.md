# Library-only builds

## The problem

`reprise build` refused cgo, the dynamic loader, arm64, and every Go but two. In a real fleet each such service was a gap in every story that passed through it.
None can be replayed: C code has memory and system calls of its own, and the runtime's edits are for two releases on one processor. But [the messages level](messages-level.md) needs no replay.

## One driver or two

| Option | For | Against |
|---|---|---|
| A new recorder in ordinary Go, hooked into `internal/poll` | It is portable. A prototype with no tags, faults or draining kept 98 to 101% of stock throughput. | Rings, tags, the directory, claims, modes and faults are several thousand lines. They would all be written twice, and would drift. |
| Interceptors and middleware that the service installs | No edits at all | It changes the service's source, and sees no raw stream and no output. |
| **The live driver, as it runs on all cores** | Every feature of that level comes with it. | The driver must be ported to arm64, and costs what that level costs. |

The driver needed about a dozen tests of one constant, `port.LibraryOnly`. The fleet test of every kind of fault passed with no change to the code for faults.

## What stands in for each edit of the runtime

No line of the runtime changes, but a few files join that package. Linking to its symbols by name would do the same with no type checks, so a later release would crash where now it fails to compile.

| Need | How |
|---|---|
| A stack that does not move | The thread's own goroutine runs on the driver's stack, with its bounds widened. The exact gate's fake goroutine would crash the stock signal handler. |
| System calls | Three lines in package `syscall`. Only calls that can bear on a message or a fault are asked. |
| Calls that block | The driver stages a job as usual, and the asker makes it. A bare thread would keep root's rights after glibc's `setuid`, and has the wrong thread-local storage. |
| Polling | Each descriptor moves to the driver's epoll set. The runtime polls that set, and one goroutine relays the wakeups. So dials, hang-ups and holds work as on all cores. |
| `println` and panics | The runtime's own hook, `overrideWrite` |
| The exit | `exithook`, and a line in `os.Exit`. A panic's or a signal's status cannot be had, so the agent marks it unknown. It would otherwise have said SIGKILL. |
| A goroutine's request | The pointer to the profiler's labels, which is all that a child inherits. Without it, every HTTP/2 call was uncertain in a trace, since that client sends from a new goroutine. The parent's id would not do: an HTTP/1 connection's goroutine serves many requests. |

## What it cannot see, and how answers stay true

`why` says `concurrent` when no event could have carried a cause. That would be false of a process with unseen files, signals and C code. So each record has the flag `abi.LibraryOnly`, and counts as a way out and a way back.
Once that was so, logging calls on files had no use, and they are left to the asker after one turn in the driver.

A fault that spared C code's traffic would mislead too. Refusing every fault on a program with cgo would refuse nearly all that work. So the driver looks for descriptors that Go code has never used, and [only those faults are refused](bugs/N-c-code-is-not-recorded.md).

## arm64

Logs and drivers use amd64's numbers for system calls on both processors. One table translates at the kernel's door, so no reader of a log knows the difference.
The agent must run there too. So a reader compares an `Op` with package `kernel`'s constants, and never with `unix.SYS_...`, which would compile and be wrong.

- `kernel.Load` and `Swap` are full barriers, since the ring was written for amd64's order of memory. **An emulator on amd64 cannot test that.** The plain stores to a ring's header, as of a hole's cause, deserve a review on real hardware.
- Go 1.26 puts its heap anywhere below 2^47 there, so the driver checks each fixed mapping against the heap's arenas. If one is in the way at the start, the process runs unrecorded, and says so.
- The driver reads clocks by system call. A signal that arrives in the vDSO finds its goroutine only if the runtime made the call.
- Go 1.26's compiler pairs adjacent loads, and its assembler fails on a pair 131 MB into a struct ("constant is not in pool"). That pass is turned off for the drivers.

## Choosing the build

Flags, the toolchain and `go list` decide most cases, for each program by itself. The loader shows only after linking, and a hook's misfit only in the compiler. So a tool leaves an obstacle in a folder and fails, and the build runs again with a smaller plan.
A package that fails is first compiled again unchanged, so the service's own errors are reported as `go build` would report them.

Type-checking hooks beforehand with `go/types` would need every dependency compiled first, and could still disagree with the compiler.

## Cost

An empty HTTP handler with `GOMAXPROCS=4` served 64 connections of an unrecorded client flat out, under `reprise record`. These are medians of nine alternations of 3 s, on ten cores of a machine whose load was about 200, so they are rough.

| Build | Calls a second | CPU for each, µs |
|---|---|---|
| Stock | 44,800 | 17.1 |
| Library-only | 32,700 | 25.4 |
| The same, with the relay on the driver's quick path for wakeups | 32,400 | 25.3 |

I expected the relay's turns in the driver to matter. They do not, so the simpler relay stays. Not measured: latency, and leaving each descriptor in the runtime's own set too, which would spare a saturated process one wait in its run queue.

## Other people's systems

`bench/systems` tries fifteen, and prints the table below. It found no fault in Reprise, once [file mappings](file-mappings.md) were exact.
Each is one process under `reprise record`, which never leaves its one thread, so it says nothing of clusters of them or of a load that would.

| System | Version | Load | Events | Checkpoints matched | Outcome |
|---|---|---|---|---|---|
| etcd | v3.7.4 | `etcdctl` puts, gets and takes leases | 270501 | 3 | exact |
| nats-server | v2.15.3 | `nats` publishes, and uses a JetStream bucket | 105076 | 3 | exact |
| nsqd | v1.3.0 | `to_nsq` and `nsq_tail`, through its queues on disk | 1275299 | 4 | exact |
| Caddy | v2.11.9 | curl fetches a compressed file through its proxy | 1803783 | 3 | exact |
| Mailpit | v1.33.1 | `mailpit sendmail` and searches, on SQLite in WAL mode | 208285 | 3 | exact |
| Prometheus | v0.316.0 | it scrapes itself, and `promtool` queries | 62968 | 5 | exact |
| Alertmanager | v0.28.1 | `amtool` raises, lists and silences alerts | 413661 | 3 | exact |
| VictoriaMetrics | v1.151.0 | curl imports, flushes and exports series | 127080 | 4 | exact |
| VictoriaLogs | v1.52.2 | `vlogsgenerator` writes, and curl queries | 148172 | 4 | exact |
| Serf | v0.11.0 | `serf` sends events and queries, which a child process answers | 7089 | 4 | exact |
| Toxiproxy | v2.11.0 | its CLI adds and removes latency, and curl calls through | 211056 | 3 | exact |
| Open Policy Agent | v1.22.4 | curl writes data and evaluates a policy | 155149 | 3 | exact |
| crane registry | v0.22.1 | `crane` pushes and validates images | 377724 | 4 | exact |
| Centrifugo | v6.9.1 | curl publishes, and reads the history | 147629 | 3 | exact |
| CFSSL | v1.6.5 | `cfssl` has certificates signed | 44361 | 0 | messages: it has a library-only build, which sees no input or output by its C code |

- nsqd does not compile without its own `replace` directive, which `go get` ignores.
- Alertmanager v0.35's module lacks the page that it embeds, so the table has v0.28.

## Next

- Run the arm64 driver and agent on real hardware, and add arm64 to `make release` and the chart.
- Share the relay with the exact build's poller, which sleeps on the driver's set itself.

## Traps

- A mistake in a runtime guest no longer fails the build: it gives a library-only one. Tests build with `-level=exact`.
- The shim must compile with Go 1.24. Two guests did not, by `WaitGroup.Go` and a field of net/http. `TestOneStoryCrossesEveryKindOfBuild` shows that, if `.ci/run` has installed that release.
- Package `os` probes for pidfds with a vfork whose child calls `exit_group`, and holds no lock of the runtime. Following that call recorded the parent's exit, and left the port locked for ever.
- Before Go 1.26 the go command does not look in the overlay to decide whether a package is standard, so each of the shim's folders holds an ignored file.
- The relay at first opened the runtime's epoll set during `init`. A service whose C code began with `closefrom(3)` then died, where stock Go has no such descriptor yet.
