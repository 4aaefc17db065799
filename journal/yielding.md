# Agents and recorders yield to services

## The problem

In the production profile of 30 processes, recording added 7 ms to the median request. Agents and recorders took 2.3 cores, as much as the services, and a request that woke behind one waited for its turn.
With those nodes at `SCHED_IDLE`, a prototype added 0.7 to 3.2 ms.

## The options

| Option | Outcome |
|---|---|
| `SCHED_IDLE` | The best for latency. But its weight is 3 against 1,024, so any busy neighbour leaves a node 0.3% of a core: no seals, and no leader for etcd. A process with no privileges cannot leave that class again, so it cannot be used only while cores are idle. |
| Nice 10 alone | A node that wakes still preempts a service. |
| **`SCHED_BATCH` at nice 10, with a slice of 4 ms** | Chosen. A node never preempts as it wakes, even across cgroups. From Linux 6.12 on, a task with a shorter slice preempts it. It keeps a tenth of a contested core. |
| The same with a slice of 100 ms | A service that wakes with no credit could wait for all of it, on some kernels (reasoned). |
| The idle class of I/O | A sync could wait without limit, and a service's own sync waits for the same journal. So nodes take the lowest best-effort level. |
| [Shedding](shedding.md) | Deleted; see below. |

The nice value is relative, so a fleet that was itself started at a low priority keeps its order. Within a cgroup only its weight counts: the systemd units have `CPUWeight=10`, and the chart's agent requests 100m, where it had 500m.
The chart's recorders keep their request of one core, since that is also what reserves room for them.

## A floor for agents

At full size, a tenth of a core left agents [minutes behind](bugs/KB69-agents-starve.md). The trial gave an agent one core with six busy loops, on a crowded machine, and a service that read 200 kB for each line. Each row is one run.

| | The host's stored lag, every 5 s |
|---|---|
| Nice 10 throughout | 5, 9, 14, 15, 20, 25, 30, 35 s |
| Regaining five nice values at 2 s behind, and ten at 5 s | 5, 5, 1, 1, 2, 2, 3, 2 s |

Lag alone is the wrong sign, since a host that is cut off lags too, and needs no more CPU. So the threads must also have waited for a core, by their `schedstat`. A step is given up after ten calm seconds, so a host that stays full moves between two steps.

Lowering a nice value takes `CAP_SYS_NICE` or `RLIMIT_NICE`. These were considered for an agent with neither:

| Option | Outcome |
|---|---|
| Keep one thread at the first priority, and flush on that | Shipping, images and the collector run on the others, and hold locks that it needs. |
| Execute itself again from such a thread | It is a crash at the worst moment, and an agent that restarts while cut off may not collect. |
| **Give up five nice values, for good** | Chosen: three times the floor, and still below every service. |

## Priority inversion

A node that gets less of the CPU holds its locks for longer. These are the places where a service could wait for one.

| Place | Now |
|---|---|
| A ring's file. The agent holds its lock to allocate or free blocks, and the service took it in `fallocate`. | The service populates the mapping instead, which takes no such lock. Before Linux 5.14 it still calls `fallocate`. |
| The allocator, for a service with a memory limit | It asks ahead, and never waits. A late answer is a hole. |
| The first image of such a service, at its exit ([O38](bugs/O38-service-waits-for-its-agent.md)) | Still up to 2 s, and likelier on a full host. |
| A checkpoint's helper ([O36](bugs/O36-close-waits-for-a-helper.md)) | It is the service's own child, and keeps the service's priority. |

## Against shedding

Shedding stopped recording on a host whose services queued for want of CPU. It was off by default, and no run had shown it to save a fleet.
The comparison gave a host one core, and sent it 60% of what stock Go could take, for two phases of 8 s. The machine was crowded, and each row is one run, so only the last column is firm. For "equal", everything ran at nice 19.

| Nodes | `shed` | Stock p99, ms | Added at p99, ms | Exact |
|---|---|---|---|---|
| Equal | off | 464, 662 | 406, 1,764 | 100% |
| Equal | on | 300, 1,660 | 1,413, -389 | 100% |
| Yielding | off | 51, 118 | 631, 215 | 100% |
| Yielding | on | 90, 256 | 203, 478 | 100% |

**Shedding never fired,** though requests waited for up to 2 s. It needs 5 s of harm before it acts, and what it then saves is mostly the agent's share, which yielding gives up within a slice and takes back afterwards, with no loss.
So it was deleted, with its gauge in the shim: about 900 lines, and one known issue. Neither design removes the shim's own cost, which is [cut directly](cheaper-calls.md).

**The gain in the production profile was not measured by itself;** [under-load.md](under-load.md#what-it-gives) has a later figure. The quiet machine lacked `nft`, which the profile needs. The 0.7 to 3.2 ms above is of `SCHED_IDLE`, and this class may gain less.

**Tests.** `TestEveryThreadYields` in `internal/threads`. `TestAFleetThatFillsItsOneCore`, in the soak, is shedding's test without its demand that something be shed. In its one run, on a crowded machine, all 481 answers were right and sealing resumed 7 s after the overload.
It failed on one inversion in a sealed window's run-up, by 1 µs, between two events that are marked uncertain. The cause had passed through a process that the run-up lacks. That is not yet explained.
