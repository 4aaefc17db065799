# Verdicts on a loaded fleet

## The problem

Scratch stores and `--binary` gave true verdicts on small quiet systems. In the production profile every one was `inconclusive`, though the rerun itself showed the cure.
A verdict names one guess, so each cause below showed only once the one before was gone. Listing every decisive entry of `assumed` was quicker.

| Cause | It spoiled | Now |
|---|---|---|
| TLS behind SNAT was not paired | Everything | [Carried](scoped-reruns.md) |
| A customer's request waited on its TLS connection | Nearly any delay | A replay gives the plain request, and the model dials with TLS itself. The wait is then a control, as for plain HTTP. |
| After a restart, the first slow replies held up each connection for good | `--binary` | Clients send on time, on new connections. |
| A checkpoint fell between the compression of some headers and their write | 2 connections in 3 windows, and so that whole proxy | The number of such blocks is found by trial. So is the first whole frame. |
| A retry's header was in HPACK's table from before the log, and no recorded call used it | `--binary` | The process shows its plain fields during the rerun. |
| A proxy failed calls while its server restarted | `--binary` | For 2 s that is staging, which the control shares. The story's requests must reach the new build. |
| A counter in Redis was older than the window, and might have expired | Any late order | A control lets it expire. |
| A process that the story never called was overloaded | Not seen alone | Only the story's processes count. |
| Some commit was always in flight, since clients are up to 90 ms from the database | `--binary`, in 2 of 5 windows | A commit is looked for only between its request's arrival and its answer's departure, with 20 ms to spare. That mended one of the two. |
| pgx gave up on a request from before the checkpoint, sent Terminate, and read the answer | The whole copy, in 1 window | That is no longer taken for a notification. |

Finding HPACK's table in the checkpoint's heap was considered. A server's tables are nearly alike, so the known entries would not tell which is which.

## Results

Each is one run of `rerun --symptom --about`, with all the traffic, on windows of 8 s. The machine's load was 100 to 500, and a verdict took 1 to 4 minutes on ten shared cores.
The truth is by construction, and was not tried live. Most of these windows were also used to find the causes above, and the runs were made at several stages of that work.

| Fleet | Change | True | Inconclusive | False |
|---|---|---|---|---|
| Production: 18 processes, `-compute 0.1`, four scratch stores, six incidents | The rival's order is late | 5 | 1 | 0 |
| | The fixed build | 3 | 3 | 0 |
| | An unfixed build, on two of them | 1 | 1 | 0 |
| Larkspur: 24 processes at the default rate, three incidents | The rival's order is late | 3 | 0 | 0 |
| | The fixed build | 2 | 1 | 0 |
| | The unfixed build | 2 | 1 | 0 |

In production, one incident passed through an overloaded process, one window began while a host was lost, and one had no idle moment of the database between its checkpoint and its start.
On Larkspur the restart left one race [too close to call](bugs/N-build-cured-by-chance.md). Two of production's three cures by the fixed build were found before each build was started twice.
The six systems of [the ground truth](ground-truth.md) still gave 40 true answers of 40.

## Miniflux

Miniflux 2.3.5, unmodified, ran as two replicas on PostgreSQL 15 with lib/pq and SCRAM. Six API users made about 30 requests a second, and now and then sent one new category to both replicas.
It looks for the title and then inserts it, so some of those got a 500 for a duplicate key. One such incident was followed, on ten shared cores.

| Step | Result |
|---|---|
| `reprise build` | 20 s, with no change |
| `history` | 5 s. It lists both requests with every statement, and then every later listing of that category. |
| `explain --scratch` | 107 s. It names the two reads and their source lines, and confirms a delay of either request by a rerun with controls. |
| `rerun --binary --scratch` | At first `inconclusive`: a `statfs` of `/proc` at the start was a guess, and then [the race was lost](rerun-builds.md#keeping-the-race). Now `cured` for `ON CONFLICT`, and `persists` for a build that only looks twice. |

Its database had an IP address. A host's name would have failed, since a rerun has no DNS, and so `--resolve` was added.

## A database that is never idle

A commit's time is known only to within 20 ms, so above about 50 commits a second some commit is always in flight, and no time says which of them an image holds.
`postgres/commits.go` reads each commit's rows from the WAL, and matches it with the one recorded transaction that stored a value of 8 bytes or more which no other did. The image may then fall between any two such commits.
The same matches correct the offset of the server's clock, since in a dense log every offset fits. A transaction with only short or binary values is still placed by time.

The first version lost its matches when the requests were decoded again, and so made a held-back system's verdict `inconclusive`. Its unit test did not pass through that step.

## What is next

- A pool that dials a host's name in a rerun with no `--binary` is still a guess.
- One lost host makes every table that it wrote a guess. Doubts by row would need the WAL's tuples.
