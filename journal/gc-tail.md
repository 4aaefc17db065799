# The tail on one thread

## The problem

A recorded process has one thread, so whatever else it does, a request waits for. At the baseline a live heap of 256 MB added 17 ms to a hop at
p99.9, against a budget of 2. The checkpoint's fork was one cause. This page is about the rest: the collector, and goroutines that never block.

## First, a sharper instrument

The load generator slept on Go's timers, which in an idle process fire up to a millisecond late, and had a small heap, so it was often collecting.
The median of a stock hop read 0.9 to 1.0 ms. It now ends each wait in `nanosleep`, prepares the request beforehand and seldom collects; the median reads 0.35 to 0.7 ms, on other
machines of the same kind. Latency still counts from when a request was due.

Then a temporary line in the runtime printed every gap of over 0.9 ms between two looks for input, with the goroutine that had run and the collector's phase.
In 40 s with 256 MB, 53 of 175 gaps were the marker's. With the changes below, none of 189 was.

## The causes

The trace showed the first. Reading the runtime found the others, and `internal/instrument/testdata/programs/chores` provokes each: it reports how
late a 1 ms sleep ends, with 256 MB live. Three runs each, by turns, on a quiet 8-core AMD EPYC virtual machine, in ms.

| Chore | Why it held the thread | Now | p99, before and after | Worst, before and after |
|---|---|---|---|---|
| Marking | It looked up once in 100 kB of scanning, and took arrays 128 kB at a time: 16,000 cache misses. | Once in 2 kB, and 8 kB at a time. | 1.4-1.5, 0.31-0.33 | 1.8-2.3, 0.6-2.8 |
| Assists | Each new goroutine that allocated during a cycle marked at least 64 kB, without a break. | See below. | 0.68-0.69, 0.27-0.28 | 3.2-3.4, 0.4-0.5 |
| Clearing 64 MB | The loop yields only to sysmon, and there is none. | It checks the slice. | 50-59, 0.39-0.47 | 74-460, 3.0-3.1 |
| Giving memory back | The scavenger works for a millisecond by the clock, and the runtime's clock stands still between events. So it did everything at once. | It counts pages. | 0.12, 0.12 | 29-32, 0.3-0.8 |

All of these decide by counted work or by the preemption check, so they replay like any other preemption.

## Two lanes

Short pieces are not enough, because Go's scheduler puts them in the wrong place. Its marker is owed a quarter of the thread *ahead of* everything else.
A preempted goroutine goes to the global queue, and gRPC's writer yields into that same queue before each reply, behind every hog.

| Option | Verdict |
|---|---|
| Mark on a second thread | No pause at all, but what it has marked when would be a race, and that decides addresses. Not replayable. |
| Shorter slices | Each is an event, so the log grows, and a reply still waits for a slice of every hog. Not tried. |
| Mark only when idle, or by assists | The first prototype tried it, and saw no gain. It was the right idea, probably hidden by the other causes. |
| **A back lane** | Chosen. |

The marker, and any goroutine that has had four turns without blocking, run only when nothing else can. So a request waits for the rest of one slice, however many
hogs there are. Four, because a slice may end just as an innocent request begins. Yields count as turns; otherwise a goroutine that spins on `Gosched` would starve
the hog that it waits for. And the back lane gets one slice in eight regardless, so a saturated process still collects.

Beside two hogs, the baseline added 0.8 to 0.9 ms at p99, and the lanes add none that we can measure. The log did not grow: 141 kB against 139 for 8,000 calls, in one run each.

## Assists

An assist is the collector's only defence against a heap without bound, so it cannot simply go. Instead a cycle starts with at least an eighth of the room between the live heap and its goal
still free, and the front lane is excused until half of that is used. After that everyone pays at Go's own rate, in slices. The goal is unchanged, so `GOGC` and
`GOMEMLIMIT` mean what they did (while Go's limiter is on, that takes [two more rules](bugs/L18-heap-outruns-limit.md)); `TestLanes` allocates twenty times the live heap on a thread that is never idle, and checks its size. (It first held the heap's arenas to three times the live heap. Stock Go on one thread fails that in 4 runs of 16, so it now holds the objects to it. That came to 2.77 to 2.97 in 72 runs, and the spread was all from the one cycle that began while the live heap was still being built. With a collection in between it is 2.78 every time, as in stock Go; a runtime that excuses every assist reaches 20.) In one traced run with 1 GB, the cycle under load
marked for 309 ms of idle time, with no assists.

The cost is up to a seventh more cycles, by arithmetic. It did not show in the CPU of a small service, and was not measured for a large one.

## What is left

[measurements-0.1.md](measurements-0.1.md) has the figures for each scenario.

- **Large heaps, on the final code.** On quiet machines that ran one benchmark (da0f411, and again at 2aae30a), 256 MB added at most 0.6 ms at p99.9, and 1 GB 0.3 to 1.1, but for one run at 2.1. With four benchmarks at once on one machine, c974cfd
  added up to 2.6 and 4.5. No checkpoint stopped it for 2 ms, and few slices did. We guessed that the four were sharing the memory's bandwidth, but 1 GB by itself then added 2.6 and 10, with 4% of its CPU stolen.
  Both were fresh machines, so page faults (below) are the next suspect. A regression was another, but [by turns with the earlier shim](measurements-0.1.md#added-latency) each missed about as often, 3 and 4 times in 15, and only with 4% or more stolen.
- **Page faults**, we believe. Most remaining gaps are about 1 ms, fall outside any cycle, and are in whichever goroutine is allocating. These machines are slow to supply a page that the guest has never
  touched: filling 1 GB took 20 s on a fresh one. Stock Go pays the same, but on other cores.
- **Allocating tens of megabytes at once** still holds the thread for 3 ms, and for up to 14 on another machine. The cause was not found; the allocator's own giving back of memory is the suspect.
  Nor was that of one gap of 2 to 3 ms in marking, which came in three of six runs.
- **Queueing.** One core is one core. A desk that computes for nearly 2 ms a call had a p99 of 8 ms at 100 calls a second, where stock Go had 3.4 at ten times that. The budget of 2 ms holds for
  handlers that are short beside it. Far beyond that, the process [takes all cores](outgrowing.md).

A slice or a system call that runs over is counted in the process's vitals. A slice is held to the thread's CPU time, after a first version reported an injected pause of 4.9 s as the shim's doing.
