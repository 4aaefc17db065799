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

No wall time was taken on a quiet machine here, and none by turns with 0.5; [full-scale.md](../docs/full-scale.md) has those of the full-size run.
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

## What is left

- **The plan still grows with the fleet:** about 140 MB of summaries and 20 s of CPU at 480 hosts. It is hidden in part, and not removed. A time that is minutes off has all the summaries in between read.
- **A lost host's processes are searched by replay,** with all their senders, for any story from before the loss.
- **A host on a very lossy link** can hold a history up for minutes, since 256 kB/s is enough to be waited for.
- **`pull` decodes every log about six times** to pair its messages, and two of those steps use one core. Its memory [still grows](bugs/N-pairing-holds-every-message.md).
- **OTLP holds every span** until the replay has ended, since a request may cross epochs.
