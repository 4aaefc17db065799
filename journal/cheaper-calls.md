# Cheaper calls

## The problem

An exact HTTP call took twice the CPU of stock Go on one thread, where the work that recording must do comes to about 6% more.

## System calls

| Call | Why it was made | Now |
|---|---|---|
| `fcntl`, for each read and write | The socket might have been made to block. | Not for a stream that package net made, and that nothing else has touched. `FIONBIO` counts as touching it. |
| `poll`, after each read | A short read may stop at an urgent mark, a kTLS record or the peer's close. | Epoll is edge-triggered, so whatever comes later brings a wakeup. It is asked for `EPOLLPRI` too, and only a socket that has shown one of the three is polled. |
| `getsockopt(SO_MEMINFO)`, before each write | A write is recorded first, so it must be sure to fit. | The answer is a credit for 10 ms. Each write uses up its cost at the smallest segment that Linux allows. Between machines a tagged stream still asks, since its tags' coding depends on the bytes in flight. |
| `recvmmsg`, before each tagged read | A tag may have been corrected. | Not if exactly one whole, sure write has come. A writer that falls short of such a tag makes a hole. |

What is left beyond stock Go is the tag's `sendto`, one `recvmmsg` for each poll, and `FIONREAD` before a tagged read, which takes the place of stock's read that finds nothing.

## The profile

Shares are of both ends' samples, with 16 callers, on a crowded machine.

| Cost | Before | After | Change |
|---|---|---|---|
| The swap that commits a record | 2.4% | under 0.5% | It waited for the stores to fresh lines of the ring. Those are now fetched ahead. |
| SipHash of each write's first 512 bytes, and of its tag | 2.8% | 1.8% | Its rounds were calls. Half a round can be inlined. |
| Copies of records, questions and optional words | 2.9% | about 1.4% | Each loaded a structure just after storing its fields, which stalls. They are built in place. |
| Marking, and the write barrier | 4% | not measured | The marker had one slice in eight, so a small heap was being marked for most of the time. Its first four turns now come at every other slice. |
| Five lookups in each HTTP header; a search of each field for signatures | not measured apart | | One pass notes the fields. A test of three letters rules out most names. |

A wrong guess: that the swap waited for the payload cache, which takes four times the bytes. Fetching that ahead left it at 2.4%.

On all cores, a quick turn wrote the lock, the log, the clock and three lines of gauges, and every asker read the clock's line first. It now writes one line of the driver.

## What it gives

0.7 and c160bf35 took turns three times on a quiet 32-core AMD EPYC virtual machine. That commit has all of the above, and the quick path of [the messages level](messages-level.md), which 0.7 lacks. So the changes were not measured apart there.

| µs of CPU for a call, both ends on one core | Stock | 0.7 | c160bf35 |
|---|---|---|---|
| HTTP, 16 callers | 52 to 54 | 147, 143, 140 | 126, 133, 123 |
| HTTP, one caller | 105 to 119 | 182, 173, 170 | 163, 154, 158 |
| gRPC, 16 callers | 33 to 39 | 61, 68, 61 | 59, 52, 51 |
| Raw TCP, 16 callers | 20 to 22 | 50, 51, 51 | 47, 44, 46 |

**The target of 1.4 times is missed.** With each end on a core of its own, on a crowded machine, HTTP took 1.7 to 1.8 times.

| Flat out at the messages level, % of stock | 0.7 | c160bf35 |
|---|---|---|
| Four cores | 35, 31, 40, 33, 35, 30 | 55, 52, 52, 52, 52, 50 |
| Two cores | 43, 40, 42 | 60, 55, 54 |

**The target of 85% is missed.** A request takes 45 to 52 µs, where stock takes 23 to 28. The profile is flat. Of what is added, 18% is the lock and the swap, 30% the rest of the shim, 19% the kernel, and a third Go's own code, mostly the collector.
Two cores do little better than four, so contention is not the cause. A request logs 2.9 kB in six turns, since each body is there twice, and all of that goes to fresh pages.
The next steps are to log a clear HTTP/1 body only in its read or write, which saves two turns and 40% of the bytes, to reuse the ring's pages, and to make the `Stream` smaller.

**A mistake that reached main.** The hooks' questions became pointers, and a second declaration of that function, in package net, kept the old form. Nothing checks a `linkname`, so for twenty minutes every service with a prepared statement of PostgreSQL crashed.
The conformance programs that need a database had been skipped. A rule now compares those signatures.

## Tried and undone: no wakeup for a tag

A tag comes just before its bytes, and wakes their reader for nothing. 4bb198b2 took the channel out of the poll while a process made over 2,000 tagged reads a second. Figures are from a crowded machine, in two sets.

| An HTTP call | µs before | µs after | Changes of process, before and after |
|---|---|---|---|
| One caller, both ends on one core | 70, 116 | 70, 98 | 4.1, 2.7 |
| 16 callers, one core | 87, 116 | 93, 117 | 0.6, 0.7 |
| One caller, two cores | 142, 138 | 106, 140 | 2.2, 2.2 |
| 16 callers, two cores | 74, 108 | 72, 112 | 0.3, 0.3 |

The guess was that these wakeups explained why one core is so much worse than two. They do not: a busy reader is awake anyway. It gained only for a lone caller on a shared core, and left a request to repeat a lost tag unanswered for up to 10 ms.

## Not built

- **Marking a message, and leaving its parsing to the reader.** It gained about 10% in a prototype. But every query takes heads and bodies from the hooks, and a fault's hold needs the `Stream`.
- **Tags through shared memory.** It gained 11 to 17% in a prototype, and only between processes in one network namespace. Services of different users must not be able to truncate each other's mappings, so it could serve only one user's.
  The simplest sound form is a table that each writer owns and its readers map read-only, with UDP for overflow.
