# An incident as a regression test

## The problem

`rerun --binary --expect cured` tests a fix against an incident, but needs the window: 113 MB for 7 s in one trial, with every process's memory in the clear, and the stores' backups beside it. Nobody can commit that.
It also needs the old binary for its control, and replays the other services from checkpoints that belong to their old binaries. A regression test must run on builds of which none was recorded.

## What to keep

These were weighed on paper. Only the last was built.

| Option | Why not, or why |
|---|---|
| The story's small window, with new checkpoints | It is memory, and a checkpoint runs on one binary only. |
| The logs and transcripts, with no images | Every check of a verdict could be reused. But a log has the bytes of every bystander's request and row, and grows with the load. |
| The recorded binaries too, for the services that are not given | One takes 3 to 5 MB compressed, and it would go stale. |
| A script, played to real processes on a real network | Stock builds would do. But a race of 0.2 ms, or one that needs 90 ms between two regions, would not come again on a busy machine, and a test that passes by chance is the worst kind. |
| **Chosen:** a script, played under the simulated kernel | The same run on any machine. Idle time is free, so 13 s of a story take under a second. |

The control cannot be run when the test is, since the old build is gone. So `keep` runs it: the file is written only if the recorded builds show the symptom from that very file. That also frees `keep` to guess, since any wrong choice of rows, variables or requests shows at once.

## Timing

The recorded connections were warm, and a fresh process's are not. Across regions a handshake, a login and a `PREPARE` would each add a round trip, and move the race. So bytes take no time, and each RPC is held at its delivery for its own recorded latency, as an injected delay is. A store's request about data takes its recorded time each way, and any other takes 40 µs.

| Option for a message | Outcome |
|---|---|
| Its recorded time of arrival | It repeats stalls too. But a fix that makes a handler faster would be held back, and seem not to work. Used only if nothing else shows the symptom. |
| **Its recorded latency** | Chosen. |

A build that is slower by a millisecond on one path could miss a close race, and pass. Nothing orders two requests that overlapped, so any offset between them is a real execution. `keep` tries 5 ms each way, and if either loses the symptom the file has all nine timings.
A ticker counts from its process's start, and a build may start more slowly. So the file has the time of the timer that led to the symptom, and a run that finds it elsewhere starts that process earlier and tries again. The test's unrelated change sleeps for 130 ms as it starts, for that reason.

A build that is slower or quicker by more is found by [each request's pace](bugs/N-test-misses-slow-rivals.md).

## Rows and keys

The statements that choose the rows are those of the control on the whole store, and not the recorded ones, since a recording seldom has what a service asks as it starts.
The control is then run on the cut store. Where an answer has another size, its tables are kept whole.

A later build may ask for what was cut. A new statement on a partial table is a guess unless it looks rows up by a kept column and value. For Redis the file has a checksum of each key that was left out, so that a fix's new lock is known to be absent, and a bystander's key is known to be missing.

## Evidence that it is gone

The test has a build for each way of hiding the symptom that was thought of: one that exits, one whose routes have moved, one that rewords the message, and one that reads rows which were cut.
An independent test then found four more, each of which passed: a redirect, a log in JSON, a buffered log, and a first request that is 400 ms slower, so that the rivals no longer meet. Each has a rule and a build now.
That tester proposed that equal conduct should never pass. But a fix in memory may change nothing outside except the alarm, and could then never pass. So equal conduct passes if the binary has the words, and its other lines come out as they did.
Requiring the story to reach every service that it did was dropped on paper, since a fix often spares the very call that raised the alarm.

## A service with no build

Its recorded replies are sound only while it gets the recorded requests, and it cannot raise a symptom. So they stand in only for a service that just answers HTTP, and a reply is a guess once an earlier request that may write is missing or new.
Standing in for a caller was dropped: a gateway would not retry as recorded once its callee is fixed. Services that shared an executable take the one that is given, which is what a repository with one binary expects.

## Figures

From `TestAKeptIncidentIsARegressionTest` and `TestAKeptIncidentHasTheRowsAndKeysThatItTouched`, on a machine of 32 cores at a load of 100 to 300, so the times are upper bounds. The table has 20,000 rows.

| Store | File | `test` of the bug | Of the fix |
|---|---|---|---|
| None | 6 to 7 kB | 2.2 to 2.9 s | 1.4 to 18 s |
| PostgreSQL | 20 kB | 3.7 s | 9.7 s |
| Redis | 19 kB | 2.3 s | 4.2 s |

## Wrong guesses

- **That a statement's subjects are the tables that it uses.** A serial's default names its sequence in a way that makes every table a subject, so a price of 20 kept row 20 of another table. Only tables that a statement names, or reaches by a view, a function or a trigger, now count.
- **That any difference from the control shows a fix at work.** A build that only reworded the message passed, because its ledger was a stub, whose statuses the run did not have.

## What is not done

A build that refuses one rival for an unrelated reason looks like a fix. A control that plays that request alone would tell.

A gRPC client from the outside; memcached, MongoDB and MySQL; a proxy that routes by path; a restart within the story; a client that hangs up.
