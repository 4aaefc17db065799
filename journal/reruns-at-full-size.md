# A story's rerun at full size

## The problem

No rerun had finished at 2,400 processes. [The last try](where-the-time-goes.md) ran on the engineer's machine, and was stopped after three minutes in which it had only restored PostgreSQL and searched.
A story has some 27 processes whatever the fleet's size, so all that grows is in its stores. At full size they have these numbers, scaled from a recording of 60 processes:

| | |
|---|---|
| Clients | 96 processes, with 1,700 sessions of PostgreSQL and 770 of Redis |
| Statements within 12 s of a story | 110,000 of PostgreSQL, and 90,000 of each Redis |
| WAL for 20 minutes | 6 million commits, about 4 GB |

One machine cannot record that. So `TestPostgresAtFullSize` and `TestRedisAtFullSize` (tag `measure`) make up such a recording, with each client's clock out by up to 300 µs, and prepare it on real servers.

## A copy on a worker

A jail mounted its own `/proc`, to see whether a backend sleeps and for how long it has run. The kernel refuses that where part of `/proc` is masked.

| Option | Why not, or why |
|---|---|
| Start the profile's workers with nothing masked | Every pod would still be refused. |
| Share the worker's `/proc` with the jail | A server would see the worker's processes. |
| **Chosen:** the jail has none, and the worker reads its own, where the servers are its descendants | The kernel translates a process id that is sent as credentials. Only MongoDB needs a `/proc` itself, so one is still mounted where that is allowed. |

Backups were read whole into the command's memory, up to 512 MB, and an archive that had grown was another input. Now the command lists hashes, which it remembers by inode and change time.
It ends the list of WAL files at the first commit 10 s after the window, so the list stops changing. The worker asks for each piece as it reads it, and keeps it.

## The WAL

`pg_waldump` listed every commit since the backup, and a pattern parsed each line. Finding the story by bisection needs a reader that can begin at any file, so `records.go` is one. A test holds it against `pg_waldump`.

Recovery itself is serial, and nothing can spare the first story from it.

| Option | Why not, or why |
|---|---|
| Keep the promoted copy | It cannot follow the old timeline any further. |
| Keep a standby running, and copy its files | The copy begins at the same restartpoint, and the standby holds its memory meanwhile. |
| **Chosen:** shut down in recovery shortly before the story, and keep that folder | The files arrive while it recovers. A later story goes on from there. |

A waypoint does not spare all that precedes it. PostgreSQL resumes at the redo point of its last finished checkpoint, which is one to two checkpoints back: 0.5 to 1 GB with the default `max_wal_size`.

## The other clients

They were fetched whole and ordered together on one machine, and rehearsed from their checkpoints if they wrote to a table of the story's. All of them do.

| Step | Before | Now |
|---|---|---|
| Reading their statements | 96 processes' epochs, ordered | A task for each host, with the stamps as recorded. What precedes the last 5 s is folded into each connection's preamble. |
| Choosing those to make | By table | By primary key, where the catalog shows that nothing links the rows. An upsert that only adds to a row needs none of that row's writes. |
| Finding each commit in the WAL | Each value in 4 s of commits | One pass over the rows |
| Accounting for the WAL | A matching among the 600 in flight, for each commit | Only for those that were not found |
| Which of their writes bear on the story | Decoded in every run, and every pair compared | Decoded once, and filed by table or key |

Of 108,000 statements, 1,909 are now rehearsed. The seeded test of the keys runs 600 series of statements on nine kinds of table, with and without the writes that would be left out.
The requests that are left out still count as evidence of stalls, or a request could move into one that only they had met.

## What only the full rate showed

**A busy counter failed its check.** With 32 clients, 94 answers about the 7 busiest keys were wrong after every rehearsal, since their stamps are further out than their increments are apart. Most stories have one of those customers, so most would have been inconclusive.

| Option | Why not, or why |
|---|---|
| Let the search swap requests that are within the clocks' error | It finds one swap in a rehearsal. |
| Do not check the other clients' answers | The story's own still depend on how many came before. |
| Fill every step in the answers | That hides an unrecorded writer. |
| **Chosen:** take the order from the answers, and fill steps only at the recording's ends or for a request with no answer | No answer is wrong. The other clients' counts are added up without a round trip, which took a rehearsal from 2.1 s of CPU to 0.2. |

**There may be no quiet moment to restore to.** A commit that cannot be found in the WAL, as of a repeated order, is in flight for as long as the clocks are unsure, and a few in a hundred cover every moment.
Such a commit of another client now makes only its own rows uncertain.
The search for a quiet moment then slid back 5 s, to the recording's start, where the requests that were already on their way are not listed. Their commits were taken for an unrecorded program's, 11 s later, since far clients' commits had lent them their places until then. The first half second is now avoided.

## What it takes

These are from the made-up recording, on a crowded machine, so go by the CPU. That is this process's, without the server's.

| Step, at full size | Wall, s | CPU, s |
|---|---|---|
| Recovering to a waypoint, for 2 minutes of orders (280 MB of WAL) | 6.0 | |
| The same for 20 minutes, **by multiplying** | 60 | |
| Reading the WAL about the story, and finding its commits | 2.4 | 3.2 |
| Recovering from the waypoint, and decoding 108,000 requests | 1.9 | 2.5 |
| Choosing, rehearsing and indexing | 0.9 | 0.3 |
| Restoring one Redis, for 91,000 requests | | 2.6 |
| Rehearsing it | | 0.2 |

**So the first story of an incident misses 20 s if the backup is over five minutes old.** Recovery is its roofline, at about 100,000 commits a second on one core. It runs beside the fetching and the replays. Later stories do not pay for it again.

## Later verdicts

A later verdict is four runs and a replay, from images that are kept. These are of two fleets of 60 processes, so they show only the size of each gain. The second had 2,340 made-up gaps, as a story at full size has.

| | Worker's CPU, s | Its processes', s |
|---|---|---|
| Before, on a worker of 32 cores | 25, of which 5.7 collected garbage | 8 |
| With one thread for each run, and room for the heap, on 8 cores | 10.1, of which 0.4 collected garbage | 2.4 |

Few of a story's waves have two processes in them, so its threads had only spun. The two changes were not measured apart.
The simulations are 1.1 s of that CPU, so a later verdict is about nine times its roofline. Decoding logs again is 2.5 s, and restoring images 1.6.

| Not done | Why |
|---|---|
| Controls on other workers | Each would have to prepare the story and its stores again, which takes ten runs' time. A worker of 8 cores runs all three beside the rerun. |
| Ending a run when its story is over | After that its processes are idle, and all the simulating is a ninth of the cost. |
| Keeping the studied logs | A run changes them. |

**A verdict must not depend on a processor's time.** Whether a request now takes its copy other work is measured, so the same rerun had three controls or four. The test of kept stories found that once it had its 35 replicas again. That control is now listed only if it disagrees.

## All the traffic

| For 2,400 processes, followed for 5 s | Estimate | From |
|---|---|---|
| Fetching and ordering an epoch | 8 GB; 3 to 8 minutes | The last full-size run |
| The run-up | 1,850 core-seconds | 13.7 µs an event |
| Each of four or five runs | 1,100 core-seconds, and 50,000 statements one at a time | 60 processes |
| Memory | 55 to 65 GB | 12 MB a process and 600 B an event, which are **not calibrated**. |

That is at least a quarter of an hour on a worker of 8 cores, in twice its memory. Controls on other workers would each need that memory too, and [one simulation over several machines does not pay](prepared-stories.md).
So the size is worked out from the plan, before anything is fetched. If it does not fit, the story's verdict is given, labelled as not confirmed, with the memory that a confirmation needs. **The target of five minutes is missed.**

At 60 processes, a double booking's cure was confirmed with all the traffic for 5 s, in five controls. The machine was so crowded that the worker was given up, and the command did it by itself, so there is no figure. A second, on a worker, was stopped after 92 s of CPU. That had grown by 2.8 GB with its processes and its garbage, where the estimate is about 1.7, so the estimate may be too low.

## What is not known, and what is left

- **No figure here is of a quiet machine, or of 240 processes.** `bench production` was to give those, by turns with 0.7, and its one try ended in the build. The last figures of that size are [from before these changes](prepared-stories.md).
- No rerun has yet been made at full size, or in a Kubernetes pod. A copy of MongoDB still cannot start where `/proc` is masked.
- `explain --traffic story` named the race at 60 processes, from cold, in 16 probes and 111 s of CPU. Over half of its time was preparing, and its bisection makes one probe at a time.
- **A worker that was killed in the middle of a rerun changed its window, though not its verdict or its controls.** The worker had fetched the story with 51 processes, and the command with 47, since a read that no cache supplies brings its sender in. Those are ordered together, so some stamps differed by 0.5 ms ([O17](bugs/O17-a-lazy-window-has-another-order.md)). The story's segments should be ordered without such senders. In the test every cache answers, and its worker is killed between two reruns.
- A wider scope restores its stores again, from the waypoint.
- Long computing and the proxies are still served between waves, and `simkernel` is still one package. Its file system makes some 80 different uses of a process, so that needs an interface first.
