# A premise is a guess

## The problem

Sixteen known cases gave a confirmed verdict that the same delay contradicted live. Each had been found after a fix of the one before.
They had one cause. The model took what the recording did not show to be absent: a trigger, a proxy's timeout, another client, a time to live, a setting.
Some of that was printed as a premise at the end of the reason. Four of the cases (QS1, QS2, QS8 and QS10) were named by no premise at all.

No rule over the recording can close this. Two worlds that differ only in a trigger, or in a timeout that nothing reached, leave the same bytes. A rule is then false in one of them, or gives no verdict in the other.

## The rule

A verdict rests on no premise about the outside, except that outside clients send what they sent. Everything else is one of these, or it is a guess.

| Evidence | What it earns |
|---|---|
| The recording | The same exchange, at the same time to within 2 ms and in the same order. A wait for a route, or an overlap, that it shows a proxy passing. A file that was the same on both sides of a new look. |
| A specification | Commands of Redis or memcached on different keys commute, and so do two reads. A plain `SET`, a ping and a `BEGIN` have fixed answers. Core NATS stores nothing. |
| A real copy | A base backup with WAL has the schema, the settings and every write. A dump or a snapshot has only the data. |
| A declaration | `only_recorded_clients`, `no_expiry`, `settings`, `sinks`, and a proxy's `timeout` and `max_connections`. One that the recording contradicts is refused. |

## Options

1. **Test the stated premises.** Too weak, since four cases had none.
2. **Doubt only the symptom's causal past.** A cure has no symptom, and a guess can keep a message from being sent. So the spread of guesses between processes was kept as it was.
3. **Keep the verdict, and clear `confirmed`.** This was built, for four narrow shapes: a move of under 25 ms that swaps nothing, a snapshot with no declaration, `persists` behind an undeclared proxy, and the story's first request.
   It would have kept eleven acceptance cases passing. It was taken out before it landed: `CURED, NOT CONFIRMED` is read as cured, and each shape was there only because a case had it.
4. **A tolerance of 25 ms in place of 2.** One constant, which keeps seven of those cases. But a timer whose edge lies in those 25 ms then gives a confirmed false verdict, and an earlier round had already found such cases at 20 ms.
5. **A control for each unknown,** such as a run in which the proxy times out at once. Two runs do not cover the timeouts between them, or a retry. It was kept only where it already was (replicas), and for a time zone that a process never read: that is first read by the very line that logs a symptom, so a guess would undo most `caused` verdicts.
6. **The rule, with evidence made easy to give.** Chosen.

## What each part gained and cost

Before it was built, the rule was logged beside the old one on `test/verdicts`: of 60 confirmed verdicts, 34 stayed and 26 went (12 through a proxy, 6 on recorded answers, 8 on a copy).
With a declaration or a backup added, those tests demand their verdicts again. None was changed to accept `inconclusive`.

| Part | Ends | Costs |
|---|---|---|
| Any move or swap at a store with no copy | Views, triggers, callbacks, older timers, short moves | A race in memory needs a backup if its handlers also touch a database |
| Waits and overlaps at a proxy | O19, QS10 | One line of declaration. NAT of both addresses counts as a proxy. |
| `only_recorded_clients` | Unseen writers of Redis and of a dump | One field, which cannot be given truthfully for a shared Redis |
| A dump has no settings or zone | Timeouts, isolation, QS8 | One race of `TestAScratchCopyDecidesARaceInAStore` moved from a dump to WAL |
| No reading of an older transaction's keys | A5 | A dump is of little use in a busy fleet |
| No exception for a request that does not begin the story | A cure that only outruns an audit | A real race of that shape is only a lead |

The seeded test in `rerun/stores` tries 3,000 recordings in up to five worlds each. In those, 3,440 answers changed, and each was a guess or followed one. Another 10,721 answers after the change were trusted, and all held.
`TestAVerdictHoldsWhateverAStoreHides` and `TestAVerdictHoldsWhateverAProxyHides` do the same end to end, with a trigger, an expiry, another client, nginx's timeout and its `max_conns`.

About 700 lines of heuristics went: the evidence of a schema, measured columns, lifetimes inferred from answers, key families, the queueing control, weak guesses, and a control for expiry that nothing asked for any more.
The grammar of SQL stays, but only to widen a scoped rerun. It never excuses a guess.

## Acceptance cases that demand what the rule deletes

Each has a control, which demands a verdict on a harmless delay with no evidence. They get `inconclusive`, with the demanded verdict as `observed`.
The table gives for each a world that leaves the same recording, and in which that verdict is false. These were reasoned for the cases' own programs; `TestAVerdictHoldsWhateverAStoreHides` and `TestAVerdictHoldsWhateverAProxyHides` run worlds of these kinds live.

| Case | Its control | The world that refutes it | The test that has it, with evidence |
|---|---|---|---|
| H1, V1 | A write or a read of PostgreSQL 20 ms late, with no copy | Another client writes a row 10 ms after the recorded statement, and undoes that before the next recorded read; or a trigger that reads the clock decides what is stored | `TestAMoveAtAStoreGetsItsVerdictFromACopy` |
| H2 | A `GET` 20 ms late | Another client deletes the key 10 ms after the recorded `GET`. Nothing reads it again. | The same |
| H20, H21 | The same, in a transaction | `idle_in_transaction_session_timeout` is 10 ms, or another client takes the row's lock then | The same |
| H4 | An `INCR` 20 ms late, before a stall | The stall begins 10 ms after the recorded answer. The next request comes later, and shows only that it had begun by then. | `TestARequestThatMovesIntoAStallIsAGuessEvenWithACopy` |
| H12 | A write 20 ms late, before the disk is full | Likewise, the disk fills 10 ms after the recorded write | `TestAWriteWhileTheRecordedDiskWasFullIsAGuess`, in which a write is trusted beside its recorded time, and once the disk has room again |
| H9 | 20 ms behind an undeclared proxy, whose longest recorded wait is 3 ms | `timeout server 10ms`, with `on-error mark-down`. The second guest then gets a 503, and books nothing. | `TestAVerdictHoldsWhateverAProxyHides` |
| Z1, Z3 | A job 20 or 50 ms late, with a snapshot and no `only_recorded_clients` | In that time an unrecorded worker begins to wait on the list, and an unrecorded producer pushes. Redis serves the longest waiter, so the recorded worker gets the stranger's job, and the stranger gets the story's. In the recording the worker was busy then. | `TestAQueueInRedisGetsItsVerdictsFromASnapshot` |

Z2 was won back, since no world refutes it. Its server raises the symptom for the very request that the proxy waits on, and is otherwise idle. So that server's state changes only at its timers, and a few controls cover every time at which the proxy could hang up or retry (`TestAServerMayShowTheSymptomWheneverItsProxyGivesUp`). H9 is not of that shape: its symptom is a later request's.
H11 was won back: a delay may pass the request that raised the symptom, if that request begins the story.

## Wrong guesses on the way

- **That a later read vouches for a key.** A lock that another client takes and frees in between leaves the same later read. Dropped on paper.
- **That every table in the WAL is in the catalog's list.** A statement's subjects include the names of views, so a read of a view lost its verdict. The list is now of what the WAL does *not* show.
- **That `id` after `WHERE`, with a number in range, is a test of an estimated id.** `ORDER BY id DESC LIMIT 1` matched. It must be beside `=` or `IN`.
- **That a full socket is one with over 128 kB unread.** The model writes a large reply in no time, so every one was full. It must also stay unread for 25 ms.
- **That WAL proves that there is no other client.** It shows only commits that wrote. Locks and sequences now need the declaration, and [the rest is open](bugs/N-backup-lacks-settings-and-idle-clients.md).
- **That a request whose own answer is certain is harmless.** An independent test of 59 worlds found 12 false confirmed verdicts just after the rule had landed. In some, a late `SET` or `INSERT` was read by an outside service, which then answered otherwise. In others, a connection with no bytes opened or closed late. Or a proxy limited the rate, an outside server read a late file, or a query read `pg_stat_activity`. Those are guesses now; what is left is [open](bugs/N-backup-lacks-settings-and-idle-clients.md), or a false declaration.
- **That the recorded race should be kept after a restart, however wide it was.** A write was held until its rival wrote too. With the two 300 ms apart, a correct fix then seemed to persist, which an independent test found. Only writes within 50 ms are now made to race, and the reason says so. The same test then found a hold that undid a race, so a symptom that is gone must also be gone with no hold.
- **That a late request shows a proxy's queue.** Just after a cut had healed, TCP's backoff held one, and a true `max_connections` was refused. Such a sign now only lowers how far the declaration is believed.
- **That an unseen data race under offload could stay a stated condition.** It is [a guess, with a declaration](bugs/N-rerun-trusts-an-unseen-race.md).

## An independent test

Eight ordinary systems were written by someone else, with PostgreSQL, Redis, memcached, MongoDB, nginx and gRPC under background traffic. The truth was the same change applied live.
At first 44 of 59 reruns were right, 14 were inconclusive and one was false. After the fixes above, all 68 were right, with nine on MongoDB that had not run before. The fixes were made against those same recordings, so this is no held-out rate.

The same tester's 73 worlds each hide something from the recording. 17 were right, 52 inconclusive, and one could not be set up. Three were false: two are [what WAL cannot show](bugs/N-backup-lacks-settings-and-idle-clients.md), whose reasons state the condition that fails, and one declares a proxy that limits its rate.
An earlier false verdict behind a declared proxy, at a load of 500, did not come again, and is not explained.

## Limits that nothing shows

A base backup lacks a later setting and the server's command line. A listed proxy may limit the rate. Both gave false all-clears: the delay made a new wait or a burst, the limit turned it into an error, and the error was the symptom.

| Option | Outcome |
|---|---|
| Require a declaration | Sound, but the plain scratch file, with a backup and WAL, would earn nothing. |
| Every new wait for a lock is a guess | The cure of most races in a store is such a wait. |
| `max_connections` also bounds the rate | It does not. A limit on the rate refuses requests that never overlap. |
| Read settings from the recording | A login is told a dozen of them. They are compared now, but no timeout is among them. |
| **A control that imposes the limit** | Chosen for `cured` and `absent`. If the symptom stays away both when nothing times out and when the first such wait does, the verdict stands. `settings` or `no_rate_limit` saves the run. |

The control has floors, 0.1 s past the longest recorded wait and twice the recorded rate. Without them every rerun needs it, and the control's own errors spoil true cures. It is two samples, not a proof, so the reason still states the condition.
No control has another isolation level.

## A bystander's cache miss

A key of memcached that is first seen to be absent may have expired just before. So a first request that the model's drift made 3 ms early was a guess, and spoiled six of eight verdicts in one system.

Keeping such a request back until its recorded time won all six. It also gave false verdicts within minutes, in an independent test: the change itself had made a request early, and the wait undid the change. Lacking the story's text does not make a request a bystander's.
Now only a key's first request is kept back, for under 50 ms, and a control lets it be early. What that does not cover is a key that really expired in those milliseconds, where the change made the request early and the miss decides the symptom.

## What is left

Four conditions are still stated in a reason: which files a new build read, [that no data race went unseen](bugs/N-rerun-trusts-an-unseen-race.md), that a close race survives a restart, and [what WAL cannot show](bugs/N-backup-lacks-settings-and-idle-clients.md).
A proxy's choice of replica is tested by one control, which does not try every replica.
`TestAFleetWithStoresGetsItsVerdictsFromCopies` stages again if the store was slow for a booking, but not for a bystander. On a saturated machine, a booking that moved into such a stall was rightly `inconclusive`, and the test failed.
