# On real machines

The tests run on one machine. This page says what was run by hand on several, and what it found. They were virtual machines with
AMD EPYC processors (family 26) and Linux 6.18 or 7.3, joined by tunnels that added the delays. Their speeds vary by up to a factor of two, so take times as rough.

## One vendor's recording on the other's processor

The other side was an Intel Xeon (model 207). A window passed if it replayed exactly, gave the same message and state digests as a replay
at home, and printed the same bytes. All at 0aad8b8.

| Recorded on | Replayed on | Windows | Events | Checkpoints compared | Passed |
|---|---|---|---|---|---|
| Intel | AMD, once on each kernel | 63 conformance programs, a Larkspur incident and its rerun | 1,810,576 | 329 | **65 of 65** |
| AMD | Intel | 41 conformance programs, a Larkspur incident and its rerun | 1,266,460 | 193 | **43 of 43** |

Both sets have `features`, `cryptorand`, `tls`, `grpctls`, `collector` and `maps`. The second is smaller only to keep the copying short; `nats` and `raft` are in the
first alone. In both directions, rerunning the incident with the same delay gave the same manifest, byte for byte, and so the same chunks.

To repeat it, copy the folders that `make demo ARGS='-keep DIR'` leaves, and compare `reprise replay --json` on the two machines.

## The outside checker

[The checker](../docs/promises.md)'s six witnesses ran on four hosts in three sites, with nine recorders, each on a machine of one core. There was no stand-in: nodes were started
as [the runbook](../docs/runbook.md) says, each with only its own keys. The sites were 40, 70 and 90 ms apart each way, and one link lost 0.5% of its packets. Wall clocks were really set: up to 300 ms apart,
one host 37 hours slow, and one recorder five fast. One witness kept 256 MB. Epochs were 5 s, and `fence_after` 45 s. The client sent 30 requests a second for 400 s.

A power loss is as described [below](#larkspur-in-three-sites). Nobody did anything but start the machines again.

| At | Fault | In the end |
|---|---|---|
| 25 s | `ap` is cut off for 30 s | sealed |
| 70 s | `eu` cannot send to `us` for 20 s | sealed |
| 100 s | Two hosts' clocks step, by -1 and +2 hours; two recorders', by +24 and -10 | sealed |
| 115 s | A recorder loses power for 15 s | sealed |
| 145 s | The host with the large heap does, for 10 s | 12 s broken, naming it |
| 175 s | **All nine recorders** do, at once, for 10 s | sealed |
| 210 s | A recorder comes back with an empty disk | sealed |
| 230 s | A host is cut off for 60 s, which is longer than `fence_after` | sealed |
| 310 s | All of `eu` loses power for 15 s | 17 s broken, naming its host |
| 350 s | Two of `ap`'s recorders do, for 25 s; so does its host, which comes back before them | 8 s broken, naming it |
| 390 s | The slow clock steps 37 hours | sealed |

Every sealed span was then audited against what the witnesses printed and the client was told, and `pull` refused the broken ones.

| Commit | Seed | Sealed | Broken | Calls audited | Lines | Causes | Verdict |
|---|---|---|---|---|---|---|---|
| shortly before b4fd5f3 | 202 | 382 s | 37 s | 9,788 | 132,211 | 967,568 | **Failed**: `why` said `unknown` three times where it should have said `before` ([bug 12](checking-runs.md#what-it-found)) |
| b4fd5f3 | 202 | 384 s | 35 s | 9,860 | 132,501 | 977,690 | passed |
| 2aae30a | 312 | 414 s | 36 s | 9,942 | 135,965 | 978,919 | passed |
| 9704171 with the fix for [bug 13](checking-runs.md#what-it-found) | 313 | 385 s | 35 s | 10,148 | 133,606 | 975,889 | passed |
| 6486956 | 531 | 422 s | 36 s | 10,252 | 138,286 | 1,034,828 | passed |
| 0a29f90 with the fix for bug 18 | 708 | 420 s | 37 s | 9,784 | 132,377 | 980,751 | **Void**: we shut its recorders down before the audit was over, and its last pulls failed. Nothing had failed until then |
| 5461dfb | 808 | 423 s | 36 s | 9,927 | 135,163 | 966,336 | passed |
| c974cfd | 908 | 425 s | 37 s | 9,898 | 134,639 | 966,624 | passed |
| **6a540d8** | 1008 | 407 s | 36 s | 9,702 | 134,304 | 1,028,373 | **passed** |

The first table is of the run at c974cfd. About 2,200 of each run's 12,100 requests failed, as their routes crossed cuts and dead hosts. No stock fleet ran beside it, so this says nothing of what Reprise adds.
A shorter rehearsal before these failed by bug 9, and by [a mistake of the checker's](checking.md#before-the-release).

To repeat it, build `test/promises/witness` with `reprise build`, and start each as `witness NAME IP:PORT`; it listens on four ports from there. Set `WITNESS_BOOTED`, for the checker too, to
when that machine's monotonic clock read 0, in Unix µs, before you skew anything. Keep their output on a disk that the faults spare, and serve it over HTTP. Then deal the faults during:

```sh
go -C test/promises test -v -timeout 1h -run Elsewhere -long 400s -fleet /etc/fleet.json
```

```json
{"config": "/etc/reprise/config.yaml", "witnesses": {"us-1a": {"address": "10.0.0.1:7001", "output": "http://10.0.0.1:7100/us-1a"}}}
```

List all six: `us-1a`, `us-1b`, `us-2a`, `eu-1a`, `eu-1b` and `ap-1a`. Each one's host has its name, without the last letter.

## Larkspur in three sites

Larkspur ran as 120 processes on six hosts, with nine recorders, each on a machine of its own, as [the stand-in](../docs/standin.md#on-several-machines) describes.
The sites were 40, 70 and 90 ms apart each way, and their wall clocks were set 200 ms apart. Nothing was simulated by Reprise.
Epochs were 20 s. The load was about 430 requests a second for 290 s, from `us`, where `reprise windows` was also asked every 2 s.

A power loss killed everything on a machine without closing its connections, and dropped the writes that had not been synced. A host's folder in
`/dev/shm` was then deleted, as a reboot would have done. This is the second of two runs, at a4a7cc6.

| At | Fault | Meanwhile | Afterwards |
|---|---|---|---|
| 20 s | `ap` is cut off for 30 s | open | all sealed, within 3 s of healing |
| 80 s | `eu` cannot send to `us` for 20 s | open | all sealed, within 3 s |
| 125 s | a recorder in `eu` loses power for 15 s | sealing carries on | all sealed |
| 165 s | a host with 20 services loses power for 15 s | open | 16 s broken, naming that host; sealed again 4 s after it started |
| 225 s | two of `ap`'s recorders lose power for 20 s; a host there does too, and comes back while they are away | open | 17 s broken, naming that host; sealed again 5 s after they started |

Nobody did anything but start the machines again. `pull` refused both broken spans.
Every sealed span was pulled whole, checked and replayed, on a machine of 8 cores:

| Span | Deliveries | Checkpoints compared | Size | `pull` | `replay` | Connections between services | Of those, untagged |
|---|---|---|---|---|---|---|---|
| 165 s | 1,365,168 | 960 | 1.4 GB | 10.5 s | exact, 40 s | 628 | 0 |
| 50 s | 546,641 | 360 | 0.6 GB | 7.6 s | exact, 17 s | 542 | 0 |
| 51 s | 384,312 | 240 | 0.5 GB | 6.2 s | exact, 13 s | 541 | 0 |

- The replays printed 88,441 lines, and each process's were an unbroken stretch of what it printed live.
- No line that was printed live inside a sealed span was missing from its replay. Lines within 0.3 s of an end were not counted, since their clocks were wrong.
- In 155 answers of `windows`, nothing that was called sealed was ever taken back.
- Wall clocks put 27% of the deliveries before their sends.
- Of 126,399 requests, 7,532 went unanswered, and none was answered wrongly. No stock fleet was run beside it, so this says nothing of what Reprise adds.

### What it found

The first run, at 0aad8b8, had the same faults and passed the same checks, on 2,294,473 deliveries. But it **blamed the wrong host**. After a power loss,
`windows` led with a healthy process that "read writes of ledger-eu-1 that its log denies", and the host that had died came further down.
The simulation had found the same fault minutes before. With its fix, 93b11ba, the second run names only the host that lost power.

In that first run, two of 170 `windows` were reading a cluster as it fell silent, and waited out a call's 20 s. They now give up on it in about 5 s.

One thing is as designed, and worth knowing: a host that loses power breaks the span for the whole fleet, and not only for its own services.

Not tried on real machines: an ordinary 1,500-byte MTU. [The whole fleet](full-scale-0.1.md), of 2,400 processes, has a page of its own.
