# Outgrowing one core

## The problem

A recorded process has one thread. Give it more work than that can do, and requests queue without limit while the host's other cores
sit idle. The recorder would then be the cause of the outage that it was installed to explain. The process must give up recording and
take the cores, and record again once it fits.

## The options

| Option | Verdict |
|---|---|
| Exit, and be restarted without a host folder | Loses the process's state and its connections, at its busiest. |
| Clear the one flag that every edit hangs on, and be stock Go | The driver holds the other end of each tagged stream: bytes that it has read ahead, tags that the peer expects, companion listeners. Every connection would break, and there would be no way back. |
| Record on many threads | Needs the order of every racing access to memory. That is another project. |
| **Go's own scheduler on all cores, with system calls still through the port** | Chosen. The driver cannot tell this from any other hole, so tags, faults and payloads need no new rule, and an ordinary checkpoint ends it. |

Only the last was built. Its price is that system calls take turns, under one lock. A service that does little but read and write gains
less than one that computes; only one that computes was measured.

## Spreading and gathering

A goroutine of the runtime's, the **porter**, does both, with the world stopped and no collection under way.

To spread, it locks itself to the first thread, starts sysmon, allows preemption by signal, and raises `GOMAXPROCS`. Then it sleeps on the
driver's epoll, outside the lock, and asks the port for Wakeups whenever that stirs. Clocks are read directly, and ticks are turned off,
since all cores would fight over their counter.

To gather, it has every other thread **end**, and waits for the last word that each writes. Leaving them asleep would have been less code.
But nothing says when a thread that is going to sleep has made its last store, and one store after the checkpoint is a divergence. A sleeping
thread would also keep rights that the service later dropped.

## When

A false alarm costs every window that its hole touches, for the whole fleet. So `shim/strain` wants three signs at once, the first two in every quarter
of a second, for `outgrow_after` (3 s; `0s` turns it off, and `reprise record` has it off unless asked):

| Sign | What it rules out |
|---|---|
| Two and a half goroutines, on average, want the thread. One that has had 100 turns without blocking, waking another or writing to a socket is not counted. | Background work that lets traffic through |
| Sockets are being read | Starting up, and batch jobs |
| The thread has had 85% of a core, over the whole stretch | A busy machine, where more threads would not help |

Why not sooner than 3 s? A backlog that drains, after a pause or a cut link, shows all three signs for as long as it lasts. A process that
uses a tenth of its core needs about 3 s for what piled up in 30 s. That is arithmetic, and the default has not been tuned by experiment.

It gathers when, for three times as long, it has used under 85% of a core or its input has been under half of what it outgrew at. The second
test is for a process whose background work never ends.

Without the third sign, a queue of eight must last ten times as long. These signs miss handlers that compute and overlap below a full core, so replies that are late for that reason are a sign by themselves ([K17](bugs/K17-never-leaves-one-core.md)).

## On a busy machine

Beside a storm of faults, an overworked witness stayed on one core for a minute in two tries of three. We guessed that it was simply short of a core, and that was half right. The rule then
asked for 85% in *every* quarter of a second. A trace of the gauge, with the kernel's `schedstat`, showed threads that had 87% on average and still never had thirteen good quarters in a row:
a neighbour that took 40 ms of one undid them all. Now the 85% is of the whole stretch so far.

`TestOutgrowingACore` beside `TestStorm`, on two virtual machines of 8 cores, with each rule on each machine once. The times are from the first queue to taking all cores, in seconds; the test gives up at a minute.

| The overworked thread ran, and waited for a core | 85% in every quarter | 85% over the stretch |
|---|---|---|
| 87% and 10 to 12% | 15.0, 3.8, never | 7.5, 5.3, 4.0 |
| 80% and 18% | never, never, never | 10.8, 9.8, 33.6 |
| 65 to 72% and 26 to 32%: two storms, and a load average of 30 (one try each) | never | never |

That last machine has no core to give, and a hole buys the process only a larger share of its neighbours' time. It now takes that after 30 s ([K17](bugs/K17-never-leaves-one-core.md)).

## What it gives

`go run ./bench outgrow` sends 1,000 calls a second to a desk that computes for nearly 2 ms in each, and later a tenth as many.
Three runs at da0f411, on a quiet 8-core AMD EPYC virtual machine. Latencies are in ms.

| | Stock | Held to one core | Outgrowing |
|---|---|---|---|
| The first 10 s: median | 2.3, 2.1, 2.3 | 4,272, 3,622, 3,559 | 2.8, 2.6, 2.8 |
| p99 | 3.5, 3.3, 3.6 | 9,446, 9,935, 9,924 | 1,578, 1,520, 1,525 |
| calls that timed out | 0 | 208, 1,308, 522 | 0 |
| The next 10 s: p99 | 3.4, 3.4, 3.3 | | 3.9, 3.7, 4.1 |
| p99.9 | 4.2, 4.0, 4.0 | | 4.8, 4.5, 5.1 |

It took all cores 3.3 s into the rush, and recorded again 9.0 to 9.2 s after it. What followed sealed and replayed each time. So traffic does queue,
for those 3 s; a service that cannot bear that should have a shorter `outgrow_after`, and will have more holes. An overloaded desk that shared its
core with a busy loop was tried once, and made no hole.

## Testing it

The signs depend on the machine, so tests **drill**: `reprise record --outgrow-after=-50ms` spreads and gathers by the clock.
`TestOutgrowingAndRecordingAgain` drills nine programs, and replays what follows. By hand, every conformance program that needs no database
was drilled at 15 ms, and the HTTP/2, gRPC and NATS pairs at 5 ms with `GOGC=5`. That found two bugs:

- The stall counter wrote to the ring in a child on its way to `exec`, where the ring is not mapped. It needed no drill, only a slow fork.
- About one run of 8 s in thirty or forty died with zeros in a goroutine's stack. We suspected stacks of ended threads, signals in the driver, and the kernel's
  write tracking, and turning each off changed nothing. Stock Go, changing `GOMAXPROCS` as often, passed 91 runs. The cause was the tidying before a
  checkpoint, written at the same time, which clears free stacks because "nothing else runs". With that guarded, 215 runs passed.

The second is the lasting cost of this design: code in the runtime that counts on one thread must ask `repriseAlone`, and not `repriseOn`.
