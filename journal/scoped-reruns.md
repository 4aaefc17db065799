# Scoped reruns

## The problem

A verdict took five reruns of the whole fleet, each with its own run-up, and a lazy window was first fetched whole. At 240 processes that was over 92 s, and `explain` needs forty such reruns.
A story touches about 26 processes of the production profile.

## What stands in for the other processes

| Option | Why not, or why |
|---|---|
| Start each process when the change reaches it | In a prototype a delay reached all 75 processes in 0.3 s. |
| Their recorded answers, at a fixed edge | The same prototype got 7 verdicts of 12 right. |
| Start a process within the run, when the story calls it | Its connections have been cut since the change, and HTTP/2 and TLS cannot take up from there. |
| **Chosen:** nothing. Cut the connections, and start again with a wider scope if the story writes to one | |

A request from the outside that is not admitted is refused at its delivery, as an `error` fault would. Leaving its bytes out would put TLS and HPACK out of step.
Other requests that are under way at the change go on, and hang at their first cut connection.

The kernel does not know whose work a message is. It lists every message into a cut, and package `verdict` traces each to its root. Only one that comes of a held-back request is harmless. Background work widens the scope too.

A request's random numbers followed from its place on its connection, which holding others back shifts. The story would then pick other replicas, and the prototype started again up to eight times.
So a delivery's recorded twin is found by its bytes first. The processes of `history`'s traces were then enough for the production profile's cure.

## What it may conclude

A story can leave out its rival. The control with no change catches that only if the symptom needs the rival. A test stages the other case: one customer's request is delayed past a rival's that is held back, and he still wins.
So `persists` and `absent` are never given. `cured` and `caused` are, unconfirmed, since the change has then found a race within the story. A third request could still undo either, so [by default all the traffic then runs](bugs/N-story-cure-taken-for-the-fleets.md).

## Rows and keys

A held-back request that wrote what the story reads is admitted, and must finish too. The first rule, any overlap of two statements' scopes, admitted nearly every booking:

| Overlap | Now |
|---|---|
| An upsert of a busy row, with no condition and no `RETURNING` | Its answer is always the same. |
| `INSERT ... ON CONFLICT DO NOTHING`, whose scope is its whole table | It bears only on reads of its own row, and on inserts that share a value. |
| `INCR` of a busy key | The other request is admitted, and need not finish. |

Three needless rivals took the scope from 26 processes to 46, and tracing and fetching them took 41 s.

## What is replayed once

A `rerun.Memo` keeps the bytes that a replay regenerated, and an image of each process at the change. Controls and the probes of one event start from those, scoped or not.

## What the production profile showed

No verdict was possible there at all. The ledger speaks TLS behind SNAT, so its connections were neither paired nor readable as a proxy's. Equal TLS records, with a header that names the client, now make a pair.

## Figures

The production profile with 60 processes and 20 s epochs, at 25 arrivals a second, which is an eighth of its load. Each is one run, with four scratch stores, on ten shared cores at a load of 180 to 270. The CPU is the better guide.

| | Processes run | Wall, s | CPU, s |
|---|---|---|---|
| A cure with its controls, on a history's window; the restore is 4.5 s of it | 26 | 18 | 36 |
| `explain --traffic story` there, in 44 reruns | 26 | 88 | 236 |
| A cure for the busiest customer, on a whole window; the scope grew twice | 35 | 55 | 132 |

`bench production -processes 18 -compute 0.05 -checkpoint-every 10s -calm 3s -for 22s -stories 1 -seed 11` has the full load. On the same machine its scoped rerun took 34 s, `explain` 163 s, and the rerun with all the traffic 113 s. All three were right.

The aims of 10 s and 90 s are missed, and nothing larger was run. At 60 processes and full load that machine overloaded the fleet, and a scoped rerun took 317 s to be inconclusive.

## Replaying the run-up once

A sampled timeline of one verdict showed ten replays of the same logs, and each restored 27 processes and loaded a binary of 41 MB. The least is one replay of the run-up, and a short run for the change and each control.

| Change | Gain |
|---|---|
| One replay of a window serves all its observers, and each binary is loaded once (`replay/cache.go`); the scope's window begins at new checkpoints (`shorten.go`); a scoped rerun takes no checkpoints | 86 to 40 s of CPU for one verdict. They were not measured apart, but by the timeline the first saved about 20 s. |
| Another request's retry had taken an unused recorded call of the story's for its twin. It then counted as the story, and widened the scope twice. | 84 to 51 s of CPU |
| `explain` tries a long story's outermost requests first, and then only the calls of those that cure. A first probe takes no images. | Not measured. Before it, `explain` took 96 s, and 339 s of CPU, in 46 reruns. |

A new checkpoint replaces the last event of one part of a log, so later parts keep their chunks and links. Its list of descriptors is worked out from the log (`baseline.Table`).
Against the next real checkpoints of one production window, that had every socket right; four segments it declined. It also declines a process's first segment, in which listeners and files are opened.

These are of the production profile with 60 processes and 20 s epochs, at 25 or 70 arrivals a second, with `GOMAXPROCS=8` on a machine at a load of 130 to 500.
At 70 a second, four of four stories were `cured`, in 23, 29, 30 and 42 s, and 51 to 79 s of CPU. The fixed build was `cured` with all the traffic, in 278 s of CPU.

## At full load

With 240 processes at their full load, `-compute 0.25` and 60 s epochs, on 8 quiet cores, **no scoped rerun of three ended within 70 s, and no `explain` within 100 s.** The first run alone took 50 s or more, and then the scope widened.
The stories were in the processes' first segments, so nothing was shortened. That also seems to be why 16 to 86 requests were taken for rivals: a statement that was prepared in the run-up had no known SQL, and so touched everything.
That is fixed, as is a copy's refusal of too many clients, and the measurement was not repeated.

## A scope that does not grow with the fleet

At 2,400 processes the scope took in about 200, since a scratch copy was checked against all its writers. It fetched 14 GB, and filled the disk.

| Option | Why not, or why |
|---|---|
| Replay the other clients only for their requests | It still fetches 96 busy processes, and rehearses every statement of the fleet. Not built. |
| Beyond 32 other replicas, leave them out. This was chosen, and has [been replaced](prepared-stories.md#a-stores-other-clients). | Their requests are held back anyway. Any process that names the story is in the scope, so a statement that names it is trusted if the copy repeats such answers. The verdict has that premise, and is never confirmed. |

## Faults that large fleets showed

| Fault | Now |
|---|---|
| The story's request waited for ever on its connection, behind one that hung at a cut. So the story lost its symptom. | It is made on a new connection. |
| A datagram from beyond the scope was dropped in the run-up too, and the rerun failed. | Only later ones are. |
| A connection from beyond the scope was paired with another that had its port, and the rerun failed. | A tag's process must agree. |
| Sorting on a shared core made 40 checks in a slice, and was taken for assembly, which is a guess. | That needs under 24. |

## What is left

[prepared-stories.md](prepared-stories.md) has what came next.

- **A segment that opens a file and keeps it open is not shortened.** A process's first [now is](wide-stories.md).
- A scope follows only the services that the story passed through. Another service's write to the story's rows is seen only by a scratch copy, or with all the traffic.
- A cure of the story alone [can be undone](bugs/N-story-cure-taken-for-the-fleets.md) by a held-back request that shares only memory with it, or made by a hung one that holds a lock.
