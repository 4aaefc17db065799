# What a replay costs

The targets were 216 million messages in 5 minutes on 32 cores, which is 44 µs of CPU a message, and a quarter of the live CPU, which is about 80 µs.
**Both are missed.** This is what was tried, and why we think that no schedule meets them.

Unless it says otherwise, a figure is from a quiet AMD EPYC virtual machine of 8 cores, and one window: 600 processes at 0.3 of Larkspur's load, two epochs of
30 s, 720,000 messages, 224 s of CPU live (`bench replay -processes 600 -load 0.3`). Variants were run in turn. The machine drifted by a tenth.

## The floor is the services' own code

A caller's log has the reply to one request before the sending of the next, so a process can seldom be more than one message ahead of its peers.
A **turn** is one spell of a process on a core, and only kept payloads make turns long. `BenchmarkKeeping` in `internal/replay` rewrites one window as
if more had been kept, so each row is the same traffic:

| Payloads kept | B a message | Turns a message | CPU, µs a message | The services' own code | Wall, s |
|---|---|---|---|---|---|
| **Only what cannot be regenerated** | 87 | 0.63 | 211, 206, 224 | 116, 110, 122 | 20.5, 19.8, 21.5 |
| And reads under 1 KB | 211 | 0.22 | 169, 171, 174 | 91, 91, 94 | 16.6, 16.8, 17.2 |
| And all that a caller reads, which breaks most cycles | 507 | 0.05 | 141, 132, 143 | 68, 63, 68 | 14.1, 13.8, 14.6 |
| All | 909 | 0.03 | 117, 136, 114 | 54, 64, 56 | 12.3, 14.3, 11.9 |

With everything kept and warm caches, the services alone take more than the 44 µs. Each turn adds about 100 µs to their code, for it begins with empty
caches and an empty TLB; the profile of that code is flat. Keeping everything buys 0.38x live for ten times the payload bytes, and the budget for storage is 139 B
a message in all. So order alone stays the default, and `REPRISE_KEEP_PAYLOADS` is there for a service that is often replayed by itself.

Of the first row, by `perf`: the services 60%, the kernel on their side 11%, the replayer 20% (a quarter of it decoding logs), and the kernel on its side 10%.
A hand-off's floor was measured at 4 µs, or 10 µs when it touches 64 KiB. We make 1.3 a message, so 6 to 13 µs, and the kernel takes about 45, restores and page faults included.
Shared memory in place of the socket could save only part of that fifth. It was not built: it would also have let hostile processes reach each other's bytes, or
moved the check of digests into them.

## How processes get cores

At first one goroutine routed all of an epoch's bytes over epoll, and the kernel placed the processes (last in 5c12e98). An epoch then made about 16,000 messages a
second on any machine. Now each core has a worker, which pins a process to its own core, feeds it and waits; and a process is run only when some reader needs one of
its writes. 3fc18d9 has all the ways below, chosen by `REPRISE_SCHEDULE`, and 6933203 removed the losers.

| A lane that is woken | Wall, s | CPU, s |
|---|---|---|
| **runs next on the waker's core, which follows a call to its reply** | 21.0, 22.0, 21.7 | 151, 156, 156 |
| joins the end of that core's queue, so that inputs gather | 21.8, 22.7, 21.6 | 157, 163, 155 |
| goes back to the core that had it last | 22.6, 22.6, 20.3 | 163, 163, 147 |
| as the second, but nothing is pinned | 34.9, 33.8, 30.5 | 190, 187, 171 |
| as the second, but no write is guessed (below) | 25.0, 23.0, 23.8 | 181, 167, 171 |

Pinning matters, because waking another core is dear under a hypervisor. The order hardly does. The guess was that a long queue would gather inputs and save turns,
but every order made the same number of turns, within 0.4%: the logs decide that. Pinning was feared on a busy machine. Beside one spinning program the replay took
21.9 s, and beside eight 35.2 s, against about 20 alone.

A small fleet cannot fill many cores: 480 processes kept 18 of 32 busy. So small epochs run side by side, up to 128 MB a core, and then take more than 1.5 times the live memory.

## Guessing pings

gRPC's pings and their acknowledgements made two turns in five. A log has each write's size and checksum, so a write of up to 64 bytes that has been regenerated twice
is handed to its reader before its writer gets there. That stores nothing. The writer must still make the very same bytes; if it does not, two writes share a checksum,
and the epoch is run again without guesses. Nothing else causes a second try, so a flaky replay cannot pass by it. What an observer has heard cannot be taken back, so
`find` and `history` do not guess. Turns fell from 749,000 to 454,000, and CPU by only 2 to 13%: those were the warm turns.

## Huge pages

With the binary in huge pages, which all its processes share, CPU went from 155, 148 and 151 s to 147, 140 and 137. Huge pages for the heap, tried once at 120 processes,
gained nothing (45.5 s against 43.0), and they cost memory. We had expected much more of both.

## Memory

A replayed process is about as large as it was live, so what matters is to run one epoch at a time, and to keep the replayer small. It took 3.5 GB at 2,400 processes and full load,
most of it a cache of unpacked logs. That cache could not be small, since a chunk dropped while fifty lanes were reading it was unpacked again for each. Now it also finds, by weak
pointers, whatever a lane still holds. At 2,400 processes and a quarter of the load, the replayer takes 1.1 GB.

A process whose memory has just been found equal to the next checkpoint runs on into the next epoch. So each image is unpacked once and not twice, which is most of what a large heap costs.
