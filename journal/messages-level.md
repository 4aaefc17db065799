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

Go's scheduler polls by itself. It waits on the driver's epoll descriptor, and then hands the driver any events but the plain readiness of plain streams. In 0.5 one goroutine relayed every poll, which cost two changes of thread.
Giving Go all the epoll events, as the prototype did, hides dials and hang-ups from the driver, and lets held bytes through a fault.

## The quick path

With that design an HTTP request took about eleven turns in the driver, and a gRPC call over thirty. Each moved the driver's stack and buffers to another core.

Stock Go spends about 57 µs of CPU time on the benchmark's HTTP request, and 92 on its gRPC call, so 90% leaves 6 and 10 µs. The request needs five records, of about 900 bytes in all.
One order of events costs each record two or three transfers of a cache line, and the bytes need a fifth of a fresh page. That is about 2 µs (reasoned), so one order fits the budget, up to some hundreds of thousands of requests a second.

| Option | Why not |
|---|---|
| A ring for each P | As above. |
| A private queue, which one thread drains into the ring | A write could be seen before it was in the log. |
| Reserving room by one atomic addition | It moves as many cache lines as a short lock does. A writer would still have to wait for a stalled one ahead of it, or the agent would have to read past unfinished records. |
| **The same lock, held only to append** | Chosen. Nothing changes for the agent, and the records are made by the same functions. |

So the level does still have a shared lock. `live/quick.go` runs on the asker's system stack, and serves RPC messages and the streams that have no tags or faults. It does no housekeeping: each full turn opens it for 1 ms.
Its calls are made with `MSG_DONTWAIT` and without `entersyscall`, so a gathering cannot come between their steps, and they need no shared count.

A mistake: at first its messages lacked their descriptor. Only a rare wrong pairing showed that, so the test of this path now checks each delivery's connection.

A profile then showed these, as shares of the process's CPU time. They were fixed together.

| Cost | HTTP | gRPC | Change |
|---|---|---|---|
| Each name and value of a header was a record | | 9% | A header is one record |
| Page faults and `fallocate`, under the lock | 3% | 5% | The next block is populated outside it |
| A look for the agent's file lock in each ms, under the lock | 1.6% | 2.3% | It is outside |
| Three allocations for each message, through `RawConn.Control` | 2% | 1% | The closure stays on the stack |

## When to switch

The promise of 2 ms asks for leaving at the first late request. A fleet of light services must still stay exact through start-up, a pause, a healed partition and a crowded host, all of which make short queues.

- **Computing is told from the rest by slices, and not by the clock.** A request is counted as soon as it has waited 2 ms behind goroutines that compute, and no longer at its reply. Four are forgiven.
- **Short requests go by Little's law,** and must queue for 500 ms. A backlog after a partition of 30 s takes about 200 ms of CPU time at Larkspur's rates (reasoned), and must not count.
- **After a start, a pause or a fault, a queue has 2 s.** A rule by which a swamped thread left after 40 ms [took backlogs for floods](bugs/N-backlog-taken-for-overload.md), and was deleted.
- **A thread that gets under 70% of the time for which it has work is starved.** Its late requests do not count, unless it has had no idle moment for 10 s.
- **Each return that lasts under a minute doubles the next wait,** up to 64 s. A load that is light but always late then switches about once a minute.

The switch no longer waits for a collection to end, and needs no descriptor, so it cannot fail.

## Capacity, and what is left

`go run ./bench capacity -runs 1 -for 3s`, three times on a quiet 32-core AMD EPYC virtual machine, gave an empty handler four cores. There was no hole. **The target is 90%.**

| % of stock throughput | HTTP | gRPC |
|---|---|---|
| The runtime's mutex as the driver's lock | 34, 34, 33 | 29, 27, 29 |
| A lock on which every waiter spins at first | 61, 52, 58 | 48, 49, 51 |
| The quick path | 77, 73, 68 | 54, 62, 61 |
| The four changes that followed; rough, since 20 to 29% of the CPU was stolen | 84, 86, 77 | 97, 78, 86 |

`bench computing -only 'echo at 50' -runs 1 -phase 2s` steps from a light load to half of stock capacity. With 5 to 15% stolen, it added **202, 23 and 104 ms** at p99 in the first 2 s, and then 3.0, 4.0 and 0.0.
Its longest call took 281 ms, and none failed. So the rule for a swamped thread did not fire. [K17](bugs/K17-never-leaves-one-core.md) says why, and [live-path.md](live-path.md) has later figures. The rule, since deleted, was seen to work only in the gauge's own tests.

A profile of HTTP, on a crowded machine, is now flat. The RPC hooks take 11% of the CPU time, a third of which is their records. Logging reads and writes takes 6%, fresh pages of the ring 2%,
the look for the agent 2%, and full turns 2%. Much of that is cache misses: a `socket` spans several lines, and `clock` and the load's gauge are written in every turn. Next are a smaller `rpc.Stream`, and one record for a message and its write.

The driver's lock is still held across a tag's `sendto` and `recvmmsg`, `FIONREAD`, `accept`, `connect`, `close`, datagrams, raw system calls, and every read while a fault is in force.
A process that an operator has turned `off` still goes through the shim, and sends tags.
