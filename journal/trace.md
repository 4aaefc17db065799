# Whose work an event is

## The problem

A log says what a process sent, and not for which request. On a real application, a search for a customer's name found seven events, and missed the login call, the cache read and the query that decided the outcome, since those did not hold the name.

## Where to decide

| Option | For | Against |
|---|---|---|
| The latest input is the cause, as verdicts had it | Needs only the log | One poll wakes several goroutines, and a worker runs after any of them |
| Follow `context.Context` or `traceparent` | Exact where it is passed | Workers and drivers often have `context.Background()`. It is kept as a second source. |
| A label in each goroutine, which channels pass on live | Survives checkpoints; the same at every level | A channel's buffer needs side storage. The rules are fixed in the binary, and cannot use hindsight, which most of those below need. |
| **The runtime notes each handover, and the rules run offline** | Rules can improve with no rebuild. An exact process stores nothing. | A trace needs a replay. The messages level must log the notes. |

The other three were reasoned about, and not built.

A hook cannot be skipped live and run in a replay: even its return address would change the stack, which is part of the state. So it always calls `notes.Add`, which is assembly, tests a word in the driver's memory, and clears its registers.
Which goroutine asked for an event is itself a note. So the notes have one order of their own, and it does not matter where a batch of them lands in the log.

## The rules

The plain rule is that a receiver takes on its sender's request. It is wrong wherever requests share something through a channel. `query/work` has these exceptions.

| Pattern | What tells it apart |
|---|---|
| A handler waits for a connection or a shared result | A goroutine that is handed requests is changed by nothing else |
| A semaphore, a kick, `<-done` | The value is discarded, or is at most one byte |
| A pool of connections | Takers put values back, or a handler takes from it |
| A result, as in `database/sql` and singleflight | The taker made the channel |
| A worker offers itself to a dispatcher | The taker holds a job that it has not acted on |
| An id generator | It is read in a deeper frame than the job was |
| A heartbeat in a worker's `select` | A receive at the place where the job was taken ends the job |
| A batch | A second job comes before any action, at a receive with a timer or a default |
| A goroutine that the first request starts for good | It never exits |

The rules only choose where to draw a call; [trace-evidence.md](trace-evidence.md) says what is proved. Where they do not decide, the call is listed as uncertain, and is in no tree.

## What was seen

`TestTracesEqualTheServicesOwnLogs` makes 1,000 requests from eight clients, on three keys. Each passes its work in two of 13 ways, and no call holds its request's id. Half begin in a process at the messages level. There is a checkpoint every 2 s.
All 1,000 traces, of about 8,900 spans, equalled what the services printed. One of the 13 ways is a list under a `sync.Cond`; the test demands only that its calls go to no other request. The test's program and the rules have one author, and a second author's program soon found [three false attributions](bugs/N-trace-misjudges-channels.md). Expect more.

## Traps

- `query/verdict` asks `Tracer.Origin`, and keeps the rule of the latest input only where that is not certain.
- The live cost of the hooks has not been measured.
- `logNotes` must not run between a write's record and its system call, since that record is amended in place.
- Notes are lost between an exact segment's last answer and a fallback. That is at most one goroutine's turn, and the tracer treats it as any other loss.
- A trace holds the plain bytes of the raw connections in the segments that it replays, so that a statement may cross a checkpoint.
