# The stored log

**Aim:** at most 32 stored bytes a message, payloads and checkpoints apart.
**Result:** 30.8 for 120 Larkspur processes on 6 hosts, and 31.5 for 60 on 3. A host with four processes takes 34, and misses.

Unless it says otherwise, each figure is from one window of the 60-process fleet: 2,154,998 events and 120,802 deliveries, in 86
chunks of about a second of one host. The machine was shared and very busy (a load of 50 to 190 on 32 cores). That inflates every
time, and probably the sizes too, since jitter is what a clock reading costs. `reprise check` prints the size of any window, and
`go test -bench Log ./internal/format` the speed.

## The problem

We planned for 8 to 12 events a message. There are 17.8:

| Event | A message | |
|---|---|---|
| clock reading | 9.2 | grpc-go, net/http and the runtime ask the time constantly |
| write, read | 2.2 each | about half are gRPC's own pings and window updates, of 17 or 30 bytes |
| poll | 2.1 | |
| send, deliver | 1 each | |

So the budget is 14 bits an event. Each event has a time in microseconds, and each write a 32-bit digest.

## Options

| Form | Bytes a message | Write, read (ns an event) |
|---|---|---|
| The ring's records as they are | 1,147 | |
| The same through zstd | 198 | |
| A column for each field, holding only what differs from a prediction, through zstd (commit 836dde2) | 40.1 | 365, 147 |
| **Numbers coded by their odds in a context (rANS), with the odds stored in the chunk** | **31.5** | 538, 203 |

The times include the kept payloads. Without them the last row is 397 and 168.

| Bytes a message | Columns | Odds |
|---|---|---|
| time | 14.5 | 11.5 |
| digests | 7.7 | 6.7 |
| sizes of reads and writes | 5.1 | 3.4 |
| which event came next | 4.4 | 2.5 |
| which socket, and the polls' lists | 3.8, with methods | 1.8 |
| which write a read came from | 2.3 | 1.7 |
| ids, methods and the rest | 1.5 | 2.0 |
| directory | 0.6 | 1.8, most of it the odds |

zstd finds repeats, and a log has few: its numbers are small and noisy. What they have is context. The time before a read that follows
a poll is unlike the time before a poll. Huffman codes over one column cannot use that, and cannot spend less than a bit on an event
that is nearly certain.

An adaptive coder would need no stored odds, but each process's records could then be read only by decoding all those before it in
the chunk, or else each process would have to learn alone. A replay reads one process at a time. With stored odds, a host's processes
share what was learned and are still read apart, and a reader's cache holds chunks at two bytes an event. We did not build the adaptive one.

## One chunk a host, not a process

| Processes in a chunk | 1 | 4 | 10 | 20 |
|---|---|---|---|---|
| Bytes a message | 40.1 | 34.2 | 32.3 | 31.5 |

It also divides the number of chunks, and so of signatures, syncs and fetches, by the number of processes on a host.

## Contexts that were tried

Each is one change to a model that took 31.89. A finer context always shrinks the numbers, and usually grows the odds by more.

| Change | Result | |
|---|---|---|
| Time: tell the size of the last read or write, too | 31.57 | kept |
| A class each for numbers below 8, not 4 | 31.79 | kept |
| Socket: tell more of the last event | 31.88 | |
| Time of any event: tell the kind before it | 31.97 | |
| Write read from: by its size, not by how long the socket was idle | 32.06 | |
| Size: tell the last event | 32.11 | |
| Next event: tell the last two, not one | 32.17 | |
| Time of a clock reading: tell nothing | 32.51 | |

## What is left, and why it stays

Time and digests are 18 of the 31.5 bytes, and are noise. Only recording less would shrink them. These were measured by
changing the times in the same window:

| The service's clock | Bytes a message |
|---|---|
| as it is, 1 µs | 31.5 |
| read only for a clock reading or a poll | 28.1 |
| ticking every 4 µs | 27.7 |
| ticking every 16 µs | 24.7 |

At first none was taken. The aim seemed met, and the log is the smallest part of a window: in the 120-process one, with 20 s epochs, it is 9.6 MB
beside 25.8 MB of payloads and 273 MB of checkpoints. A coarser clock would change what every service sees to save under 1% of that.

That window was a kind one. On a quiet machine the benchmark gave 32.9, 33.2 and 33.1 B, so the clock now ticks every 4 µs, and the codec counts in
ticks. Alternating with those runs it gave 29.6, 30.1 and 29.6 B. No program in the conformance suite noticed; readings within one tick still differ,
by a nanosecond each.

## Speed

`check` and replay read every record, 3.9 billion of them in a full window. The reader looked up each number's context in a map, and then searched its odds. A small open table, a guide from the state's top six bits to the slot,
and refilling without a jump leave the stored bytes as they were. On an 8-core AMD virtual machine, three runs each in turn, in ns a record with the chunk's parsing:

| | Before | After |
|---|---|---|
| Read | 209, 207, 213 | 138, 141, 134 |
| Write | 482, 445, 456 | 313, 319, 304 |

That is as fast as the columns were, so we did not trade any size for speed, nor drop clock readings.

## Checkpoints

This is the first design, which [tidying and layers](checkpoint-storage.md) replaced. An image was cut at multiples of 1 MiB of address, so that an unchanged piece is the same chunk. We expected that to matter, and for
these services it does not. For 30 processes, with checkpoints 20 s apart, whose images hold 6.7 MB of pages:

| Piece | First image | Next image | New chunks in it |
|---|---|---|---|
| a page | 1,114 kB | 1,101 kB | 1,309 |
| 64 KiB | 936 kB | 907 kB | 119 |
| **1 MiB** | 966 kB | 1,008 kB | 18 |
| 1 MiB, XORed with the last image | 966 kB | 1,865 kB | 18 |

Sharing saves next to nothing even page by page, and a difference is nearly twice the size of the thing itself. The likely reason is that
a small Go heap is mostly the garbage of recent requests, which is all new by the next checkpoint. 64 KiB pieces would save a tenth, for
six times the chunks. At about 1 MB each, 2,400 processes would store 48 GB of checkpoints in 20 minutes (an extrapolation). To do
much better takes longer epochs, or clearing free memory before a checkpoint. Large, quiet heaps were not measured here.

Compressing images is most of an agent's work. One image, in two runs:

| | Size | CPU |
|---|---|---|
| zstd, default level | 1,117 kB | 26, 35 ms |
| **zstd, fastest level** | 1,143 kB | 22, 24 ms |
| S2 | 1,559 kB | 9, 10 ms |
