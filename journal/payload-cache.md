# A payload cache on each host

## The problem

The record keeps order, and regenerates payloads from their senders. So every question replayed the whole fleet: a history took 47 to 91 s at 300 processes.
For the same reason a lost log spoiled its readers, and theirs, until the next checkpoint ([verdicts.md](verdicts.md)).

## Costs

Larkspur at 30 processes and full load, with 30 s epochs, at 7ebcbbb. Each run measured 30 s, or about 66,000 messages of 1.8 kB. There were two runs of each, in turn, on six cores of a machine
with three or four runnable threads for each core, so the CPU figures, from `/proc`, are rough.

| For each message | Order alone | The cache | All payloads on the recorders |
|---|---|---|---|
| Logs and payloads, B on each of three recorders | 103, 104 | 105, 105 | 795, 790 |
| Summaries, B | 3.1, 3.1 | 3.5, 3.4 | 2.8, 2.9 |
| On the host's disk, B (from a third run) | 0 | 2,422 | 0 |
| Agents' CPU, µs | 75, 88 | 104, 110 | 124, 118 |
| Services' CPU, µs | 407, 430 | 441, 432 | 421, 381 |

The cache is chosen. Storing all payloads takes 7.6 times the logs and more CPU, and a search would still need a replay, to see through TLS. The services' CPU differs by no more than the noise. Added latency was not measured.

**It misses its targets of 20 µs and 1.2 kB:** it takes 22 to 30 µs of the agent, and 2.4 kB. The estimate had not counted the bodies that are sent. These variants were tried on a sixth of the third run's frames:

| Frames hold | s2: B, µs | zstd at its fastest: B, µs |
|---|---|---|
| Everything (chosen, with s2) | 2,399, 13 | 1,737, 37 |
| No HTTP/2 header fields, of which there are 21 a message | 2,229, 8 | 1,618, 30 |
| No bodies that are sent to recorded peers | 1,376, 5 | 1,030, 17 |
| Reads alone | 1,082, 4 | 800, 13 |

Leaving out sent bodies would nearly meet the target. But a search would then miss a request that was sent and never delivered, which is often the incident.
The buffer for compression is now reused; that gain was not measured. A full scan of those frames took 79 µs a message, over half of it in `decode.Scanner`.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What verifies a payload | The hash of the encrypted frame, in the run's summary | A read has no digest, and its write has 32 bits in another host's log. A digest for each read adds a seventh to the log. A hash of the plain frame lets recorders test guesses. |
| How bytes reach the agent | A second ring in the same file, written *before* the event is committed | After the commit, the agent cannot tell a lost entry from a late one. In the log's ring, several times the traffic would make holes. |
| That ring's memory | Blocks that are reused, lowest first | Allocating and punching, as the log's ring does, costs a page fault for each 4 kB. A fixed ring is too small for bursts or too large for 50 processes. |
| A run that lost any entry | It has no frame | Partial frames need a second kind of coverage. |
| How a client reaches a host | A tunnel at a recorder, with TLS from end to end | A port on each host. Plain relayed calls would show recorders the keys and the text. |
| How a host scans without a read key | One age file key for five minutes, which the client opens and sends back | A key for each frame is 60,000 key exchanges for 20 minutes of a host of 50. The header names the host, or a host could have the client open any chunk. |
| The matcher | The replay's own finder | A simpler one would differ on WebSocket frames, compressed parts and split text, and each difference is a silent miss. |
| Where it runs | A child process, at `SCHED_IDLE` | An idle thread in the agent would hold up the agent's garbage collector, and so its rings. |
| What was not covered | Hosts list the events that they scanned | A list of failures is wrong whenever something is lost unnoticed. |
| Who starts an upload | A recorder, from a verdict | An agent knows nothing of other hosts' logs. A notice to all hosts grows with the square of the fleet, and misses lost images. |
| Which frames | Those that still lack a write in a verdict that assumes every frame is uploaded | Every spoiled run is most of an epoch of the whole fleet. |
| An upload in a window | It is merged into the log, as kept reads | Reruns, links and checks would each have to learn of frames. |

## What uploads gain

24 seeds of `internal/seal`'s harsh storm, of 100 s each (`TestUploadsSaveAsMuchAsKeepingEveryPayload`). Of 39,820 events, 69.8% are exact without uploads and 89.1% with them.
In each seed that is as many as if every payload had been kept. It takes the frames of 383 runs in 14,382.

## What the checks cost at full size

In [the run of 2,400 processes](where-the-time-goes.md), the recorders' logs have 6,900 requests for uploads, in some 60 checks that went on for ten minutes after the load had ended. One host had been lost. The rest had only been late, on starved machines.
Each silence of 10 s had each of three recorders judge the whole fleet three times, over 150 s of summaries or more, which is 15 core-seconds or more a check (estimated from [planning](stored-plans.md#what-it-costs-at-full-size)). So the nine main recorders spent their whole allowance, a fifth of the time on all their cores.

| Change | Gain |
|---|---|
| A check is dropped once its machine has promised again. One that lost anything says so, and is suspected anew. | A late host costs at most the checks that fall within its silence |
| A check reads back only to the latest checkpoints | 35 s before the silence on average, and not 130 s (reasoned) |

A check that fell due while some cluster was out of reach used to be dropped, and the profile cuts a link 30 s after it loses a host. On a starved machine, where readers report late, two runs of three so lacked 8 and 10% of the other hosts' time; their data was not kept, so that cause is not proved.
Such a check is now repeated until it can be made. In the one run since, the repeats had 16 more frames uploaded once the link was back, and no other host lacked anything.

## Wrong guesses

- **`SCHED_IDLE` looked free.** On a machine with six runnable threads for each core, a search of 12 processes waited many seconds for the CPU. The client now gives up on a slow host, and `search_when_busy` exists for machines that are always full.
- **The first choice of uploads took 39% of all runs.** Every segment is spoiled from a run-up after its checkpoint, and I took that future time for damage.
- **I assumed that an unknown sender's log was before the horizon.** A process that is born and lost between two summaries is never named, and four seeds of 24 kept their damage.

## What is left

- **A process with no recent checkpoint** is not helped: its reads are kept already. What it costs the others is summaries, which are listed by time for all hosts, and needs an index by host.
- **The simulation has no caches,** since it has no tunnels. Uploads are checked by the seal's storms and by one fleet.
- **Suspicions are in a recorder's memory,** and are checked three times. If a wanted frame is gone, the readers of that run are not asked for theirs.
- **A host that is cut off while its services run** has all its readers upload, until it is fenced. An agent gives uploads a quarter of its spool.
- **A text that is all digits** needs the types in a gRPC service's binary, so only a replay searches those.
- **A scan begins 2 s before its time.** It [misses](bugs/N-a-scan-misses-text-that-began-before-it.md) a text whose first bytes were read before that, and whose last bytes were read within it.
