# The messages level

In 0.5 a process that could not be replayed was a hole, and one hole cost the whole fleet its window. So it left its one core as late as it could: after 0.75 to 3 s of
queueing, and never under 40% of a core ([K17](bugs/K17-never-leaves-one-core.md)). Now such a process goes on logging its messages, which makes leaving cheap.

## What is logged

A `Fallback` is a checkpoint with no image. There is a new one in each epoch, with the list of open sockets, so seals, windows and pairing treat a stretch as one more segment.
A message's body is a field of its own, `Record.Body`, because some fifty readers take a Send's `Data` for its method. Later parts are records shaped like those of a tape, so the queries needed no second path.

System calls stay in the log, without the bytes of files. Leaving them out would be cheaper, but `why` goes by them to know whether a cause could have left the process.

A call that could move a message unseen is still a hole: `io_uring`, `vmsplice`, a bad pointer on a socket. The level promises every message.

Each payload is stored up to four times: as a write and as a body, and again by the reader. Dropping the writes of connections that carry RPCs is the obvious saving, and was not tried.

## One order, with no lock across the slow calls

| Option | Why not |
|---|---|
| A ring for each P, merged by the agent | A tag names its write's number, which would not be known until the merge. The promise would need a floor in every ring, and tags and faults a second, concurrent implementation. A prototype with no tags, faults or draining kept 79 to 87% of stock capacity. |
| The driver on every thread, dropping its lock around system calls | It has one stack and one stage, and nearly every file assumes that nothing changes during a call. |
| **One driver, which hands the call back to the asker** | Chosen. It needs two turns in the driver for each call. |

A write must be in the log before anyone can see it. So it is recorded first, with `Unsettled` set in its Result, and the real result is later stored over that one word. One word cannot tear, even if the process
is stopped in the middle. The agent waits up to 100 ms for it, and then marks the write `Unmade`. A second record that amends the first, as on one thread, would have made the agent look ahead past other threads' events.

At first two threads could both record a line and then write in the other order, which `stdio` showed at once. Now a second write to one file waits until the first call has returned. The first thread says so by a store, and cannot be
preempted before it: a `println` that waits for it cannot be preempted either, so waiting for its second question would deadlock with a collection.

A `Fallback` lists each socket's byte counts, which are unknown while a write is under way. So no direct write begins while one is due.

Go's scheduler polls by itself. It sleeps in `ppoll` on the driver's epoll descriptor, and then asks the driver what is ready. In 0.5 one goroutine relayed every poll, which cost two changes of thread.
Giving Go the epoll events themselves, as the prototype did, hides dials and hang-ups from the driver, and lets held bytes through a fault.

## When to switch

The promise of 2 ms asks for leaving at the first late request. A fleet of light services must still stay exact through start-up, a pause, a healed partition and a crowded host, all of which make short queues.

- **Computing is told from the rest by slices, and not by the clock.** A request is counted as soon as it has waited 2 ms behind goroutines that compute, and no longer at its reply. Four are forgiven.
- **Short requests go by Little's law,** and must queue for 500 ms. A backlog after a partition of 30 s takes about 200 ms of CPU time at Larkspur's rates (reasoned), and must not count.
- **A thread that gets under 70% of the time for which it has work is starved.** Its late requests do not count, unless it has had no idle moment for 10 s.
- **Each return that lasts under a minute doubles the next wait,** up to 64 s. A load that is light but always late then switches about once a minute.

The switch no longer waits for a collection to end, and needs no descriptor, so it cannot fail.

## Capacity, and what is left

`go run ./bench capacity -runs 1 -for 3s`, three times on a quiet 32-core AMD EPYC virtual machine, gave an empty handler four cores. With the runtime's mutex as the driver's lock, HTTP kept 34, 34 and 33% of stock throughput, and gRPC 29, 27 and 29%, with no hole.
**The target is 90%.** In a profile of HTTP, the driver took 16% of the CPU time, and futexes as much again.

The lock now spins for some tens of µs before it sleeps. Under `reprise record --messages` on a crowded machine, two turns each, that raised HTTP from 21,000 and 26,000 calls a second to 35,000 and 42,000, where one run of stock Go served 89,000.
The benchmark has not been run since. A request still takes about ten turns in one driver, whose state moves between cores at each. So the target probably needs the ring for each P that was rejected above.

The level's latency, and the time that the switch takes, have no valid figures. So "under 2 ms" is a goal, not a result.

The driver's lock is still held across a tag's `sendto` and `recvmmsg`, `FIONREAD`, `accept`, `connect`, `close`, datagrams, raw system calls, and every read while a fault is in force.
A process that an operator has turned `off` still goes through the shim, and sends tags.
