# Checking reruns and `explain` against live delays

## The problem

A rerun's own tests are written by someone who knows its model, and expect the answer that this person reasoned out. Both can share one mistake.

## The method

`test/verdicts/testdata/classics` has six small systems, written without sight of `explain`: a write under an expired lease, a stale set in a Redis cache, a retried charge behind nginx,
a kill that overtakes a start, write skew through a PostgreSQL view, and a rounding error that no timing cures. Each has its own log format, and a fixed build.

No answer is written down. For each delay, the test applies the same delay to new cases in the live fleet, until one outcome leads by four cases, and that is the truth.
If none does after eight, the truth is *unsettled*, and the answer is not scored. It does the same for the first cause that `explain` gives, and for each build, which it deploys live.

    REPRISE_TEST_FULL=1 go test -timeout 0 -tags measure ./test/verdicts -run 'ClassicBugs|HeldBackBugs' -v -keep FOLDER

It is in `make soak` and not in CI, since it takes many minutes, and the live truth depends on the machine's timing.

## What the first six systems found

In the first run, of the four systems with no store, `explain` offered a false cure for all three that have a race, and once put it first: to delay the harmful write until after the audit that reports it.
The test's first version called that true as well, since the live audit also printed nothing. It now repeats the audit later. `explain` now delays the audit too, in a control.

So those systems have informed one fix, and are no longer wholly unseen. The next check needs new ones.

| After that fix, one run | True | Inconclusive | False | Seconds each |
|---|---|---|---|---|
| Reruns | 22 | 0 | 0 | 2 to 7 |
| First causes, or none | 6 | 0 | 0 | 10 to 28 |
| Fixed and faulty builds | 12 | 0 | 0 | 3 to 6 |

The machine had a load average of about 70. The systems have no other traffic, their races are 300 ms wide, and all speak HTTP/1, so this says nothing of close races in a busy fleet.
That run had one live case for each delay, and did not deploy the builds.

## Ten more systems, held back

`testdata/heldback` was written from the manual alone, by a model that had not read the code of `rerun` or `explain`. The systems and their delays were fixed before the first run.
Each runs 25 other cases a second, across both ends of a window of 7 to 9 s, and one in 40 of those has the bug too. Delays are tried on a case that went wrong and on a healthy one, so all four verdicts occur.

| System | Bug | Race, ms | Through | Symptom |
|---|---|---|---|---|
| Duplicate account | Check, then insert [1] | 20 | HAProxy, PostgreSQL with WAL | JSON, from a later request |
| Early job | A job is queued before its commit [2] | 50 | NATS, PostgreSQL with WAL | Package `log`, from a consumer |
| Lost item | Read, modify, write [1] | 8 | nginx, Redis with two busy keys | Tab-separated, from a later request |
| Wrong unlock | Deletes another's lock [3] | 70 | Redis, with expiry and random tokens | Syslog |
| Early callback | A callback overtakes a reply [1] | 26 | gRPC both ways | klog |
| Stale replica | A read overtakes replication [1] | 40 | HAProxy, a lasting gRPC stream | A 404 in an access log |
| Deadlock | Two locks, across two calls [1] | 25 | gRPC with a deadline | logfmt |
| Resurrection | A deletion overtakes an update [1] | 35 | NATS | JSON, from a periodic sweep |
| Shared key | An idempotency key is too coarse | none | nginx, Redis | Bar-separated |
| Ignored error | A failed write is only logged [4] | none | gRPC | Bracketed, from a periodic scrub |

The sources give the kinds of bug, and the code is our own.

1. Leesatapornwongsa, Lukman, Lu and Gunawi, "TaxDC: A Taxonomy of Non-Deterministic Concurrency Bugs in Datacenter Distributed Systems", ASPLOS 2016: untimely messages that violate order or atomicity. We read its abstract and reviews of it.
2. Leach, "Transactionally Staged Job Drains in Postgres", 2017.
3. Redis's documentation on distributed locks, as others quote it.
4. Yuan and others, "Simple Testing Can Prevent Most Critical Failures", OSDI 2014, as others quote it.

### The first run, before any fix

| | True | Inconclusive, or no cause found | False | Unsettled live | Target of 9 in 10 |
|---|---|---|---|---|---|
| Reruns | 42 | 8 | 0 | 2 | missed: 84% |
| First causes, or none | 8 | 1 | 0 | 1 | missed: 8 of 9 |
| The fixed build cures, and the faulty one does not | 6 | 4 | 0 | 0 | missed: 60% |

| Inconclusive | The reason given |
|---|---|
| All six reruns and the cause of *resurrection*; one rerun and both builds of *early job* | What NATS delivers is a guess once any publication has moved. |
| Both builds of *resurrection* | The indexer's first log line opens `/etc/localtime`, which the recording never did. |
| Both builds of *shared key* | nginx gives each request its own `X-Request-Id`. |
| Both builds of *wrong unlock* | The copy refuses the fix's new script with `NOSCRIPT`, as any Redis would; and it answers another case's `SET NX` otherwise than the recording. |
| One rerun of *wrong unlock* | The request that raised the symptom is over before the delayed one. |

The unsettled cause is that of *early callback*. It names the right message, but its delay of 38 ms is only 10 ms past the threshold, and the live cases went both ways.
Three summaries were poor though their cures were true: one named the wrong rival, one named none, and one left out a second delay.

The machine's load average was 100 to 400. A verdict took 9 to 86 s there, and `explain` 27 to 220 s.

Two earlier attempts were stopped. At a load of 400 to 670, the services stood still for up to 0.95 s of a second. Of the six verdicts that were reached, two were true, and four said that the fleet was overloaded.
The harness now records one system at a time, and records again if a process stood still for 0.4 s. *Stale replica* was run twice, since the recorders had no quorum for 16 s and `fault clear` failed. Its five answers until then were true.

### The second run

Reruns had by then been changed to carry messages through NATS, and to guess less in the other cases above. So the systems were no longer held back, and this run shows that those changes work, and not how a new system would fare. Every window was recorded afresh.

| | True | Inconclusive | False |
|---|---|---|---|
| Reruns | 48 | 4 | 0 |
| First causes, or none | 9 | 0 | **1** |
| The fixed build cures, and the faulty one does not | 10 | 0 | 0 |

**The false cause** is in *early job*. `explain` confirmed a delay of 1.9 s to the NATS message of another case, which had come 1.7 s earlier. That holds up the connection, and with it the story's own message. So the rerun is cured, but the message that is blamed has no part in the bug.
The harness logged it as `UNCHECKED`, since no live fault delays one such message; reading the summary showed it. That has since been fixed: on the same window, `explain` now names the story's own request to `templates`, as in the first run. The whole comparison was not run a third time.
In *resurrection* the message was right, but its rival was an event of another case.

Three of the inconclusive reruns were new. In two, pgx looked for `/var/run/postgresql` as it opened a connection. In one, a commit was in flight at the time to which the copy was restored. The fourth is that of *wrong unlock*, as before.

The first six systems were then run with this harness too: all 22 reruns, 6 causes and 12 builds were true.
