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

## Not built

- **Marking a message, and leaving its parsing to the reader.** It gained about 10% in a prototype. But every query takes heads and bodies from the hooks, and a fault's hold needs the `Stream`.
- **Tags through shared memory.** It gained 11 to 17% in a prototype, and only between processes in one network namespace. Services of different users must not be able to truncate each other's mappings, so it could serve only one user's.
  The simplest sound form is a table that each writer owns and its readers map read-only, with UDP for overflow.
