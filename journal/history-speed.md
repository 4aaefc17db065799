# Where a cold history's time goes

**The problem.** With [lazy windows](lazy-windows.md), a cold `history` still took 20 s at 60 processes of the production profile, 26 to 30 s at 240, and 87 s at 2,400. The aim is 10 s on 8 cores at any size.

## The limit

The farthest cluster is 180 ms away, there and back. These steps depend on each other:

| Step | Round trips | Seconds |
|---|---|---|
| Connect, and read the manifests | 3 | 0.5 |
| Open a tunnel, hand over a key, and scan | 6 | 1.1, and the scan |
| Fetch the story's segments, through TCP's slow start | about 12 | 2.2 |
| Replay the longest of them | | 1 to 4, for an epoch of 60 s |

So about 6 s is the limit, and all that grows with the fleet must fit beside the second and third steps.

## What was found

Timers were put around each stage, and one recording was asked again and again: 60 processes on 12 hosts, 60 s epochs, 40 arrivals a second. The machine had 5 to 20 runnable threads for each core, so only CPU time is given.
To see 480 hosts, the client made 40 renamed copies of each summary as it parsed them. That leaves out their transfer, and has 9 recorders where such a fleet has 45.

| Finding | Change | CPU, s |
|---|---|---|
| The traces replayed the whole lazy window again, after the search had | The tracer hears the search's replay. It takes its logs along to a wider window, and corrects only their stamps. | 30 of 76, to 0.8 |
| Both neighbours of each suspect were fetched. And a host that was too busy to scan was not asked for frames, so all its senders were replayed. | A neighbour is fetched only if the story comes within 2 s of it. Any host that answers is asked for frames. | Fetching and ordering 10.4 to 3.4, and the search 31 to 13. The second run had no slow host, and has the next change too, so these were not timed apart. |
| The collector ran at 25% growth from a heap of a few MB | The heap may grow by 32 MB a core, or a quarter if that is more | From 17% of the command's own CPU to 4% |
| A second plan was made for `LookBack`, which only `pull` uses | It is made when asked for | 7.1 at 480 hosts, all on one core |
| Summaries were read from two epochs back, though a history's span begins just after a round of checkpoints | One epoch back | 200 s of summaries to 144 |
| Judging, the table of peers, the digest and the clocks each ran on one core | They use all | 12.4 to 2.1 on the main goroutine, with the two rows above |
| A search for a watermark followed every chain both ways, to every host | One way, and only until a host decides | With 45 recorders and 480 invented hosts, closing a cut 2.4 to 0.5, and a minute's watermarks 5.0 to 2.4 |

The history had the same events, bodies, peers, links and spans after the first six changes, with 12 hosts and with 480. The watermarks were the same after the last.

These changes remove waits and not work. They were not timed apart.

| Change | By the count |
|---|---|
| One tunnel serves the plain scan, the full scan and the frames. The audit log has one purpose for all three. | 9 round trips fewer |
| A scan reports ten times a second, and not for each frame. 1,024 hosts are asked at once, and not 256. | 150,000 replies fewer at 2,400 processes, and one wave in place of two |
| The summaries are listed while the hosts scan, under the same manifests | The listing leaves the critical path, and one reading of the manifests goes |
| The story's segments are fetched by their own hosts' summaries, while the fleet is judged | The verdict and the full scan leave the critical path |
| A busy segment's frames come through up to four tunnels | One connection carries about 20 MB/s at 180 ms |
| The longest segments start first. Different binaries load at once. While half the cores are idle, a process runs beside its observer. | Two pairs of runs on the loaded machine showed nothing either way for the last of these |

No wall time was taken on a quiet machine here, and none by turns with 0.5; [full-scale.md](full-scale-0.1.md) has those of the full-size run.
One history of 60 processes took 41 s, and 31 s of CPU, on a machine so loaded that a fifth of the fleet's requests failed. Its lines were those of the live logs. Its story ended near the present, and a second step that could add nothing took 9 s of that.

## Rejected

| Option | Why not |
|---|---|
| Stop each replay at the story's end, which would halve it | The next checkpoint verifies the memory. The first `state` would have to replay the rest. |
| Undo encodings only within the stretch that the answer claims | It saves 1.8 s of 19. But a text that comes later only in encoded form is now found, and widens the search. |
| Judge only the story's hosts | A host's summaries are the only evidence of what its scan left out, and all hosts' decide which peers are outside. The plan of the rest would fall to the next command. It needs a stored verdict for each process. |

## `export` and `events`

OTLP replayed its window twice, for the traces and for the spans, and every format decoded protobuf that it then left out. `events` described and printed on one core.
These are single runs on a lazy window of 26 processes and 561,000 events, on the loaded machine.

| CPU, s | Before | After | Against a replay, of 9.9 |
|---|---|---|---|
| `export --format otlp` | 27.2 | 14.7 | 1.5 |
| `export --format parquet` | | 12.1 | 1.2 |
| `events` | 10.2 | 9.7 | 1.0 |

These are single runs on two whole windows, afterwards. Contention for the cores moves them by a quarter or so.

| CPU, s; peak memory, MB | Accounts on PostgreSQL, 32,000 events | The profile, 60 processes, 2.7 million events |
|---|---|---|
| `replay` | 1.1; 196 | 45; 623 |
| `events` | 1.2; 182 | 63; 683 |
| `export --format parquet` | 1.1; 225 | 70; 900 |
| `export --format otlp` | 1.5; 252 | 86; 1,260 |
| `find` | 1.4; 178 | 57; 859 |
| `trace` | 1.1; 180 | 58; 578 |
| `check` | 0.3; 72 | 5.8; 574 |
| `why` | 0.2; 49 | 0.3; 63 |

So the aim of 1.3 replays is missed on the large window: 1.4 for `events`, 1.5 for Parquet and 1.9 for OTLP. Two thirds of that replay is the services' own code.

## Following the bottleneck in 0.8

One history was asked again and again of the production profile: 30 processes, `-compute 0.25`, 130 s of load, 23 processes in the story, and the same 157 events each time.
The machine had one to five runnable threads for each core, so these are CPU times, of single runs. The first run already had small frames and [no plan of all of `--within`](silent-hosts.md).

| Finding | Change | Before | After |
|---|---|---|---|
| Looking for bytes that are printed as lists of numbers was 60% of undoing encodings. It visited every byte of every text, twice. | One pass says which kinds of byte a text has, and most others are skipped. Lists and runs are found by looking back from the end of each place that one could fill. | The hosts' scans, 106 s | 26 s |
| The replay's search undid encodings through whole segments. The sweep now covers the rest, so the option that was rejected above has no cost. | It searches only the answer's time. | The scanner, in the command, 19.4 s, with the row above | 1.5 s |
| Any call through NAT or a proxy had its trace fetch and order **every log of the fleet**, in case a second backend got it. At full size that is 6 GB. | The plan lists each process's callers, and a few seconds of those logs are read as they are. | 6.2 s, and 112 MB | 0.12 s |
| A frame is 2 kB a message, and a replay needs a seventh of it. | A small frame of only that, which names the whole one, so the summaries do not grow | About 7 times as much, by an earlier count | 29 MB, as the remembered inputs show |
| Segments at the messages level were read before any replay began. | Both run at once. | 1.1 s of waiting | none |
| The binary was unpacked again, on one core, for its protobuf types. | Its pieces are decoded at once, and the types are found during the replay. | 0.3 s of waiting | 0.08 s |

The command went from 65 s of CPU to 39, of which 14 are the services' own code. Giving the scans' heap more room, and reusing their frames' memory, halved their collecting and did not show in their total.

These remove waits, and were not timed apart: tunnels are opened while the summaries come; what the plan adds to the first guess is fetched beside it; the last 4 s are not planned if the story ended well before; and a host that has ignored a scan is not waited for again.

A small frame repeats bytes of the whole one. Splitting the frame would take no less disk, since a delivered body compresses to a reference to its read, and every scan would have to merge the two.

**Numbers.** An id of digits had every gRPC service replayed, since hosts have no types. They now read each number as every type that it could have. I first counted any number that held the digits as a hit. But about one message in 10,000 has any six digits by chance, read so, and each hit widens the window.
So only an equal number is a hit, and the rest count as not scanned.

**Stopping at the story's end** was weighed again. It would spare two fifths of the replay on average, or about 11 s of the 39. But nothing would be compared with a checkpoint, no image could be kept, and the first `state` would replay its whole segment. It was not built.

## Against 0.7

`bench history -processes 30 -checkpoint-every 30s -compute 0.25 -histories 2 -local`, once on 101717a3 and once on ece396a4, side by side. Each fleet chose its own requests, and every history matched the services' logs.
Other work left the machine with 2 to 15 runnable threads for each core. Histories took from 21 to 85 s before and from 10 to 168 s after, which says more about that work than about the code.

| The command's CPU, s | 0.7 | 0.8, `--local` | 0.8, on a worker, which is not counted |
|---|---|---|---|
| An ordinary request | 42, 44 | 32, 17 | 0.4, 0.6 |
| One of 100 calls, to 8 processes | 39 | 12 | 0.8 |
| With a host paused | not run | 13 | 0.4 |

That is 1.3 to 3.3 times less CPU, and **the aim of five times as fast is not shown.** In the calmer minutes, a first `state` on a worker took 1.1 and 1.3 s, and one near it 0.18 and 0.23 s. With `--local` both take 1 to 2 s, which is Delve's loading.
A request to 100 processes, and a fleet eight times the size, have not been timed on a quiet machine.

## On real machines

Three histories of 300 processes under faults took 23, 43 and 93 s, each on one worker of 8 cores. The aim is 15, or 25 with a fault.

| The second, of a story in 26 processes | s |
|---|---|
| Hits are shown | at 7 |
| 300 MB have come to the worker | at 17 |
| They are paired | at 20 |
| 46 processes, with 4 million events, are replayed, while five other workers idle | at 36 |
| A trace wants 6 more events, in a window that is written and paired again | at 43 |

The third replayed 6.8 million events, and then 4.4 million of them again for its traces, since a search of over 6 million kept nothing for those. It now keeps the longest segments that fit. That gain was not timed.

## What is left

- **One history has one worker's cores and link.** Above, that is 26 s of the 43. See [the options](history-on-workers.md).
- **An extension is paired from the start,** however little it adds.
- **A lost host's segment is replayed with all its senders.** Two histories near such a loss took 119 and 160 s, on 4 cores and with no workers; that this was the cause is a guess. The senders' hosts may have the same bytes in their caches.
- **The sweep grows with the fleet and with `--within`:** about 50 µs a message on this machine, of which 15 are decrypting and decompressing. Its profile is now flat. On real hosts it is spread out, and on one machine it is not. Ten histories sweep ten times.
- **A story that spans two epochs, or is recent, reads the fleet's summaries** of that time, since only single epochs have stored plans.
- **A story with a queue in it** still fetches every log, to find the consumers.
- **A busy process on the story's path is replayed for a whole epoch,** which takes as long as it took live.
- **Pairing comes before the replay,** and decodes the story's logs several times: 3.6 s of the 39.
- **OTLP holds every span** until the replay has ended, since a request may cross epochs.
