# Small logs on any network

## The problem

A receiver leaves out a payload only if a UDP tag names its write. Through NAT or a proxy, or with the companion ports blocked, no tag comes and every byte is stored.
In the production profile, bodies in the clear that had a header and no UDP tag were three quarters of the stored payloads.

## Options

| Option | Result |
|---|---|
| A hash of the body in the header, so that the shim decides alone | gRPC writes its header before the message exists. Not built. |
| Leave bodies out on trust, and let the seal ask for an upload if the hashes differ | No new call and no wait. But every proxy that rewrites, and every epoch's edge, would then depend on the cache, which is best effort. Not built. |
| Store everything, and delete what is later confirmed | It saves no bandwidth, and needs summaries that change. Not built. |
| Claims on a connection's bytes, by the client's address | It covers TLS and raw streams, but only through DNAT. Not built. |
| Restore the payloads in `pull` | No reader would change, but every pull would be a replay, and a window would be as large as before. Not built. |
| **Claims on message bodies, by the header's tag** | One mechanism for DNAT, SNAT, and TCP, HTTP and gRPC proxies |

A wrong guess was that the shim would have to hash bodies, and the hooks to report their places in the reads. The payload cache's frames already hold both ends' bodies, so the agent hashes them, and finds them in the reads by a search. The shim is unchanged.

## How it works

1. A flush holds its records, and the rings keep them until it commits. So the wait adds no state that a crash could lose.
2. The agent posts a claim for each piece of a body that was sent with a header, and asks for the claims of what was delivered. A recorder keeps claims in memory, and asks the others for those that it lacks.
3. A claim counts if the tag, the keyed hash and the epoch match, the sender has not offloaded, and its stamp is before the read's. The last rule lets the seal and the cut treat the need as they do a tagged read's.
4. The read is stored as a `format.Splice`, and the summary lists the need. A run is spliced only if its frame was cached, so the existing upload covers a lost sender.
5. A replay takes the bytes from the sender's task, and checks the payload's checksum.

An insert gives no order: a proxy's connection may carry equal bodies, and the search may pick either. So `Heard.Highest` stays 0, and `why` goes by the header's link alone.

## What it gains

The production profile with 24 processes, no handlers that compute, 30 s epochs and no faults. Each column is one window of 40 s and about 93,000 messages, on ten cores of a machine with five runnable threads a core. Every replay was exact.
The total is `check`'s. The rows come from sorting the reads and compressing each sort apart, so they add up to less.

| Stored payloads, B a message | Off | On, flushes not aligned | On |
|---|---|---|---|
| All | 388 | 155 | 140 |
| With a header, in the clear | 277 | 47 | 29 |
| With a header, under TLS | 37 | 39 | 39 |
| From outside clients | 53 | 53 | 53 |
| With UDP tags, between epochs | 2 | 3 | 6 |
| Agents' CPU for the run, s | 21.6 | 22.1 | 21.3 |
| Recorders' CPU for the run, s | 68 | 66 | 61 |
| Replay's CPU, s | 14.8 | 20.6 | 22.5 |

The last window has one more epoch than the others. **It misses 60 B for the fleet,** and must: outside clients and TLS are 92 B.
Two fifths of the messages have a header, so one of those in the clear takes about 75 B, down from about 720.
In `TestSmallLogsLeaveOutTheBodiesThatPassAProxy`, every message has 1 KB of random text and passes a proxy; it stored 56 and 52 B a message in two runs, and 60, 100 and 85 B before flushes were aligned.

**Aligned flushes** alone took 47 B to 29. At first each agent kept its own phase, and waited up to 1.25 s for the others. Each wait lengthened the waiter's own period, and a call between clusters takes 180 ms, so about a tenth of the claims came too late.
Now all flush at the same instants, and ask for a quarter of a period.

Two runs of 100 s under the profile's faults, with 10 s epochs and `-compute 0.25`, replayed exactly. Each had a lost host, and no process of another host was missing.
The first, before the alignment and with offload off, stored about 185 B a message by the sum of its sorts. The second, with offload on, stored 380 B.
Its largest sort, about 170 B, was what processes keep of their own messages once they have offloaded. Nothing that they send or read after that can be left out, by claims or by tags.

## Under the profile's faults, with offload on by default

The aim was to make this the default, and so store 60 GB for 20 minutes at full size and not 155. These are single runs of `bench production -processes 18 -compute 0.25 -checkpoint-every 30s -for 70s`, with a lost host, a lost recorder and a cut link.
The machine had 6 to 20 runnable threads a core, so checkpoints and claims were often late, and either makes a reader keep its payloads. No run had a wrong answer.

| B a message | Off | On | On, with `offload: false` |
|---|---|---|---|
| Payloads | 662 | 581 | 417 |
| The log | 57 | 55 | 63 |
| Missing, of other hosts' process-seconds | 8% | 0 | 10% |

**It saved an eighth here, and not the two thirds of a calm fleet with no offload.** So it stays off: it gains least just when a window is wanted, and has the costs below.
How much of the rest is due to offload, to the faults and to the crowded machine was not separated. The last column suggests that offload keeps about 160 B a message, as the earlier run did.
The missing time does not go with the switch. It was most likely [checks for uploads that were dropped](payload-cache.md#what-the-checks-cost-at-full-size) during the cut.

To reach 60 GB, a process that has offloaded must be able to leave out its reads. It keeps them in case a data race makes its replay diverge. That is a change of design, and was not tried.

## The UDP tags stay

| | UDP tags | Claims |
|---|---|---|
| Stored, for a message that they cover | 4 to 12 B | About 75 B: heads and frames are kept |
| Raw streams, datagrams and TLS | Yes | No |
| Name the sender for a fault on those, and carry the stand-in's links | Yes | No |
| NAT, proxies, no companion ports | No | Yes |
| Cost to the service | A packet for each write, and [a wait at a first bind](bugs/K18-wait-before-a-first-listen.md) | None |
| Cost to a flush | None | A wait of up to 0.75 s |

Neither is better on all traffic, so neither is deleted. Claims on a connection's bytes are the next step towards deleting the tags.

## Why it is off, and what is left

- It has not been through the long storms or the check of the promises. The simulation has no caches, so it cannot run there.
- A host that is lost takes up to 0.75 s more of its log with it.
- A rerun models proxies from the bytes in the logs. So it first replays every segment that has a spliced read, and holds the restored logs in memory (`replay.Unspliced`). It should restore only the segments that it runs. With the switch off this costs one more reading of the logs.
- A recorder asks every other recorder, which grows with the square of their number. An agent should learn each sender's recorder from the first answer.
- An agent posts and asks for at most 16,384 claims in a flush, and stores the rest.
- A message that straddles two flushes is kept, as is a gRPC status or a body that gRPC or a proxy compressed.
- A spliced read confirms a pair of connection ends only if it is one whole write. Through DNAT, a connection with no such read has its messages linked by their headers, and [its reads' peer is `unknown`](bugs/N-spliced-reads-are-outside.md).

## Deleted

The setting was off by default, had not been through the storms, and saved an eighth under faults. So its writing side is gone: the claims, their table on the recorders, and the flush that waited for them. `small_logs: true` is accepted and ignored.
What reads a spliced read stays, since users may have stored some. `test/releases` keeps a recording that 0.8 made with it.
