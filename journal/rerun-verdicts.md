# A rerun's verdict

## The problem

0.5 printed what a rerun did, and a list of what it had assumed. On unfamiliar services, 23 delays that truly changed an outcome were tried, and no rerun showed it. The list always had entries, so it warned of nothing.
The aim: never a false verdict, and still a verdict when none of the guesses matters.

## Two kinds of assumption

About 80 places in the simulated kernel list an assumption. Each is now a **guess** (`assume`, `doubt`), which is the default, or a **detail of timing** (`approximate`, `list`), which controls test.
Larkspur's demo lists only details in an ordinary rerun, and no guess.

One could be either: an outside client that waits for a reply on its connection. A pool would have opened another, and a sequential script would not. Any delay under load causes such a wait, so as a guess it would spoil nearly every verdict.
It became a control instead: `Options.Alternative` makes each request on a new connection. The same run tests a proxy's choice of replica.

## How far a guess reaches

| Option | Why not |
|---|---|
| Happened-before, from the guess to the symptom | Too little. A server that hangs on a guess sends nothing, its caller times out, and the guess is not in that timeout's past. |
| By goroutine or request | Memory is shared, and a log does not name goroutines. |
| Any earlier guess, anywhere | Too much: a service that only logs the story to a database would spoil every verdict. |
| **Chosen:** along requests in either run, replies that are still owed, and shared servers | |

## Silence

A first idea was that `cured` needs the same check to run again. Larkspur refutes it: in the true cure the rival is refused, so its entry never reaches the ledger, and that check never runs.
So the rule is about what must finish. The alarm is traced back to its root by the last input before each event (`timeline.go`), and the root decides.

| Root | Needed in the rerun |
|---|---|
| A request of the story | Every story request is answered, or is made again and answered |
| A request of another kind, that began after the delayed one had ended | The same request again, after the delayed one is over |
| A background timer | One like it after that. A log does not say which timer fired, so it must be at the same time, shifted by the delay, or part of a regular series |

A request that truly races with the delayed request, and only just follows it, is taken for an audit, and gets `inconclusive`. Recording each timer's identity would make the last row exact.

## Stores

Package `rerun/stores` compares the two runs' requests after the rerun. It needs their bytes, which cost one more replay of the processes that call outside servers.

- The rule by key, and the tolerance of 2 ms, come from a prototype that was checked against a real copy: 52 of 52 differing answers caught, and no false alarm in 44. The tolerance is not strictly sound. It shrinks to half the delay.
- Statements are split into words by one regular expression. A full parser for PostgreSQL needs cgo, and what is not understood only widens a statement's scope.
- pgx prepares a statement once, usually before the checkpoint, so the log has only its name. That name ends in the SHA-256 of the SQL, and the two lie side by side in the heap. The SQL is found there, and the hash proves it. No change to the recording was needed.
- The first test with PostgreSQL got `inconclusive` for a race in memory. The delay made two requests overlap, and the pool then made requests that the recording lacked. Logins, pings, BEGIN, ROLLBACK and preparing now have fixed answers (`fixed.go`), and that test gets all four verdicts.
- A time in a request differs in every rerun, so times near the sender's clock are masked before requests are matched.

## What two reviews found

Within half an hour of the first version, two reviewers staged 13 false verdicts with real servers, all `confirmed`. Each was a case in which "apart" had been too easy to prove.

| Case | Now |
|---|---|
| One store at two addresses | All servers of a protocol are checked together |
| A self-join; a table after a join's condition; a quoted name; a partition | The scope is wider |
| Equal times or UUIDs, spelt differently | Only plain integers and words tell rows apart |
| An EXEC after WATCH; an UPDATE that failed on a unique column | They read the watched keys; the whole table |
| A server that writes a file, or calls back | Those are guesses while its request is late |
| A line in two writes, with a line of stderr between | Lines are joined by descriptor |

The lesson is that independence needs evidence, where the first version needed evidence of a link. [That is now so](bugs/N-rerun-trusts-a-view.md). A scratch copy ends the class.

## The default, reversed

An independent test then found over twenty confirmed verdicts that the same change contradicts live. The check of a store was a list of objections, and whatever none of them named was believed. It is now a list of conditions, each of which an answer must meet.

| Option | Result |
|---|---|
| One more objection for each case | Not tried. The cases had nothing in common but the default. |
| Any change of order with any write is a guess | Sound, and on paper it leaves no verdict for the race in memory of `TestStoresAreTrustedOnlyWhereNoWriteHasChangedSides`, whose requests each read one table and log to another. |
| PostgreSQL's own parser | Needs cgo. It would also accept far more than can be reasoned about, so a list of forms is needed anyway. |
| **Chosen:** a small grammar that must take a statement to its last token, and a short list of pairs that cannot meet | That test keeps all its verdicts. |

Three things cannot be shown from a recording at all: a time to live from before the window, a timeout or a clock inside the server, and when a stall began. Making each a guess at any move would leave no verdict for a delay of 20 ms, so they count from 0.1 s on.

The simulated kernel got the same shape. One function delivers its answers, and lists a guess unless the call is in a list of those that are modelled in full.
That list is by kind of call. The recorded bytes of files and outside peers are still checked where they are looked up, since what makes them hold differs for each.
## Audits, a second time

A list of names told an audit from a rival, and `POST /tally` defeated it. No recording can tell them apart, so it is now an experiment (`audits.go`).

| Control | Sound for a request that only looks | For a true rival |
|---|---|---|
| Delay it as much as the change | Yes | Restages the race, so the verdict is `inconclusive` |
| Make it again afterwards | Yes | Finds nothing, so the cure stands |

The second is used for a request that overlapped the delayed one or has its method, and the first otherwise, since an audit may also forget what it has seen. A wrong choice costs only a verdict: demanding the same punctuation too lost 2 of 3 true cures on Larkspur.
The shim's `duplicate` fault could not serve: its second run follows at once, and its reply goes nowhere. So the model dials as the client, which needs HTTP/1.
For other clients, a like request needs no control if the delayed one now says other words, such as a refusal. It has then met the other's effect.

## Evidence, a second time

The rule is now one (`stores/evidence.go`). An answer that has moved, or that a write has passed, holds if the recording repeats it on the far side, or if it is about data that the recording maintains and passed only other rows of its table.

| Option | Why not, or why |
|---|---|
| Only the first half, which is sound but for a value that changes and changes back | No lookup by a fresh key, and no insert, is ever repeated. Any delayed request that touches a store would be `inconclusive`. |
| Read the schema while recording | The agent has no login, and a query on the service's connection would change what it sees. |
| The rule for every request | Another story's read passes the delayed request's log entry in any busy fleet, so the race in memory of `test/verdicts` lost its verdicts. |
| **Chosen:** two grades | A guess with a sign against it counts for anyone. One that only lacks evidence counts for the story, the delayed request and any that raises the symptom. |

What it costs: a story's read that passes a write to another table, or a late read of a table that nobody writes and nobody reads again, now needs `--scratch`.
