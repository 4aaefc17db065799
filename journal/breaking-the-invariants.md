# Trying to break the invariants of 0.8

Each redesign of 0.8 states an invariant. This page records an attempt to break each one, made apart from its implementation, on the real programs and through the command line alone.
The truth never came from Reprise. It was the numbered lines that the services printed, a stock build's output, or the same delay applied live.

All of it ran on one machine that was shared with builds and other tests, at a load of 70 to 700 on 32 cores. So nothing here says anything about speed, and each scenario ran only once or a few times.
The scripts were not kept. Each find has a test in the repository, or is a [known issue](../README.md#known-issues).

## What was found

| Invariant | Find | Outcome |
|---|---|---|
| [Inventory](inventory.md) | A library-only build was replaced, within one flush, by an exact build of the same name. The exact process was then excused for life, so its time at the messages level was sealed. | Fixed: a process is excused by its id |
| | A stock build that was killed 1.3 s into each life was sealed over, and named nowhere. It had served 72 requests. | Fixed |
| | A script ran a stock build for 15 s between two recorded ones, with the same result. | The time is still sealed, since a migration looks the same. The window now names that stretch. |
| [Peers](peers.md) | The first requests of a long run-up, sent by a recorded client through DNAT, were called `outside`. It showed in 2 runs of 4. | Fixed: no peer is `outside` before the summaries that were read. Only a unit test shows that. One later run passed, but so had half of the earlier ones. |
| [Orders](orders.md) | A host's agent was dead during `fault clear`. Its service went on failing requests, and `fault list` printed nothing. | Fixed: the fault stays listed, with that host |
| [Verdicts](premises.md) | A moved write whose own answer was certain raised no guess, though an unrecorded program read it. There were four forms, on Redis and PostgreSQL. | Fixed |
| | A connection to an outside server that opened or closed later, with no bytes, raised none. | Fixed |
| | Nor did a late write to a file that an outside server read, a request that met an undeclared proxy's rate limit, or `pg_stat_activity` on a copy. | Fixed |
| | A copy lacks the real server's settings: Redis's `maxmemory`, memcached's `-I`, or a `lock_timeout` that was set after the backup. The WAL lacks another client's write that matched no row. | [Open](bugs/N-backup-lacks-settings-and-idle-clients.md) |
| A service runs as in stock Go | A seccomp filter that answered `EPERM` to both `poll` and `ioctl` hung the service. Either alone did not. 0.7 hangs too. | [Open](bugs/N-filter-against-poll-and-ioctl-hangs.md) |

## What held

| Invariant | What was tried |
|---|---|
| Every instant seals | Five storms of 40 s on two clusters and six services, with 69 faults in all. Services, agents and recorders were killed and paused, and services deployed, crashed by a fault, killed at birth and restarted under a dead agent. Single recorders were emptied or restored, and links and hosts cut off. All time sealed, and 48,000 printed lines were in the windows and replayed. Two storms were on the code before the redesigns. |
| Inventory | All of `up` was killed while a stock build ran, and started again. That time was refused. |
| Peers | A masqueraded pod with 60 ports called a Service by HTTP, TCP and UDP. A stranger came and went as a backend, and took over a retired host's address. Agents were paused and killed, and the connection tracker flushed. None of the stranger's 285 calls was in sealed time. With no stranger, pauses and flushes cost no seal. |
| [Deleting](deleting.md) | A day passed after each of these, and the window still replayed: every recorder restored from before the pin; a pin's name used again; a pin removed and made again; a pin made during a 40-minute outage; a pin of 0.7; a third of the archive deleted and a third damaged. With a second group of recorders restored or emptied, `windows` and `pin list` called that time lost. |
| [Cuts](closing-cuts.md) | Hosts were added, retired, lost and cut off at random, once for 135 s. Every span that `windows` called sealed, whole or for one process, pulled and was closed. So did random parts of them. In the storms, two windows that met held each event once. |
| Orders | Three sequences of 17 steps restored and restarted all recorders, killed agents and added hosts. No cleared fault or undone mode came back. |
| [Traces](trace-evidence.md) | One request called out from its handler, a goroutine, a worker and through a Redis list. Only the handler's calls were certain, in `trace` and in OTLP. |
| Old data | A running fleet of 0.7 was upgraded, recorders first, with a spool, a pin, an archive and pulled windows. Time from before, during and after pulled whole, from the recorders and from the archive alone. `--inventory` was the only step that it needed. |
| The runtime | `GOMAXPROCS`, a raw read that waits, a raw fork, lines to a slow pipe, and filters that kill or fail each of twelve groups of calls. |

## Verdicts, before and after

One small service runs a list of steps for each path, so a system is three lines of a script. Each was recorded, run live with one request delayed, and rerun with that delay.

| Code | Systems | Right and confirmed | Inconclusive | False |
|---|---|---|---|---|
| Before the rule | 46 | 8 | 21 | 17 |
| The rule, as first built | 63 | 16 | 34 | 13 |
| With the fixes above, and memcached | 71 | 13 | 52 | 6 |

Of the last six, four are the open bug above. One declared a proxy that had a rate limit, which the manual now says that a declaration rules out.
The sixth is unexplained. A race behind a declared proxy was `absent` once, at a load of about 500, and rightly `caused` in the runs before and after. A stall may have held the second request back in that recording, which would make the verdict true. Its window was not kept.
Two more systems could not be started at that load.

Most systems were built to hide something from the recording, so `inconclusive` is the right answer for them, and these shares say nothing about real fleets.
The first 46 were shown to the rule's author before it was finished. The next 17 were not, and six of those were false. So new kinds of system will probably find more.

The finds had one shape. The rule asked whether each *answer* could be trusted, and they were *effects*: a write, a close or a file that something unrecorded saw at another time.

## The older acceptance cases

There are 235 scripts outside the repository, each of a bug that was once found. They ran on the merged tree before the redesigns, and again after them.

| Code | Passed | The rest |
|---|---|---|
| Before | 218 | Ten showed bugs that were still to be fixed, and one the order of datagrams, below. Six could not be set up under the load. Four of those passed later, one needs a calm machine, and one cannot be set up on 0.7 either. |
| After | 215 of the 234 that were run | Eleven demand a verdict with no evidence, and [now get `inconclusive`](premises.md). One showed the find about peers. One still shows that 1,000 Kubernetes Services cost a recorder 15 GB a day; it ran before the change that names only those that are called. Four passed when run alone, and two need a calm machine. |

## The tests that were replaced

About 115 names of tests went in this release. Most belong to deleted code, or are expected failures that became ordinary tests. The changes to `test/verdicts`, and about half of those to the fleet's, the promises' and the simulation's tests, were read line by line. For the unit tests, each stated reason and the successor's existence were checked, and few bodies.
No verdict's test accepts `inconclusive` where it used to demand a verdict, but for a cure past the story's first request, which is now a lead. These ask less than before, each by design:

- The storm behind address translation now declares its range as a route. Undeclared, time in which an agent was down no longer seals.
- A service that no inventory lists, and that has no agent, is no longer noticed. Its tests went with the detectors.
- Four probes that share the descriptor of a mapped file on tmpfs now expect the messages level, and not an exact replay.
- A line that waited for a terminal, and a value that a race may have changed, must be marked. They need not be right.
- One race is now decided on a base backup, since a dump no longer earns its verdict.

## Wrong guesses

- **That a stall of sealing was a bug.** Two runs stopped sealing in the same minute, when the load passed 400. The same seed sealed everything when it was run again.
- **That a case which fails on new code shows a regression.** Datagrams between two machines were stored before their sends in about half of the runs, in 0.7 too. They were marked as uncertain, and are now ordered.
- **That a pin would lose the later summaries that close its cut.** It kept them.

## Not tried

- The inventories of systemd and Kubernetes, which were only read.
- IPv6, IPVS, a second hop of translation, segmented UDP and QUIC.
- Cloned or rolled-back hosts, paused wall clocks, a removed host's spool, alerts' pins, and `nth` across a move.
- Verdicts of `cured`, but for one inconclusive case; `explain`, `--binary`, scoped reruns, dumps, gRPC, and any verdict amid other traffic.
- gRPC's retries, offload, loops in assembly, and the fixes to searches, beyond their older cases.
- Heavy traffic. The storms carried about 50 requests a second.
