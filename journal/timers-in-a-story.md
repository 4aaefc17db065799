# Timers' calls in a story's rerun

## The problem

A story's rerun runs only the story's processes. Real processes also call others from timers: health checks, pollers, outboxes. Such a call went nowhere, so its target was taken in, and then the targets of that one's timers ([SH3](bugs/SH3-story-rerun-widens-to-the-whole-fleet.md)).
On the production profile at 300 processes, with a health check each second, a story of 26 processes grew to 63, then to 163, and was stopped after four minutes.

## The options

| Option | Why not, or why |
|---|---|
| Leave the call unanswered, as a held-back request's is | It is three lines, and gave 4 processes of 120. But a health check that times out changes the story's route, and a delay then seems to cure. The placebo does not show that, since its story is over before the timeout. |
| Run the target, and ignore what its own timers call | It suits every protocol. But a story of 26 grows to 63 at once, and is prepared twice. **It is kept for the calls that cannot be read,** as under TLS. |
| Play the connection's recorded bytes | The check shares its connection with the requests that are held back, so its stream numbers and compressed headers differ. |
| Answer a call like any recorded one of its method, and check nothing | An outbox's call would get the answer to another, and nothing would show that the change had reached it. |
| **Chosen:** answer it as its twin was, by frames | The twin is a recorded call of the same process, with the same method and body. The code that plays a proxy already decodes both versions of HTTP. |

## The rules, and what each guards against

| The scope takes in the target of | Because |
|---|---|
| A call that comes of the story, or of a timer that passes its text on | An outbox carries the story. |
| Another call with no answer, if its work passed through a process of the story | An outbox may carry a count, and no id. A delay moves that call to another tick. |
| A call whose time, address, headers or body are not its twin's, unless the placebo makes just that call | The change may have caused a failover. |
| A call that had its twin's answer, if background work had by then sent that target something else, or less than in the placebo | A poller would hear what an outbox has not yet delivered. |
| The same, if that target had called a running process while it was awaited, or had polled one of the story's | A deep check of health answers from a process that the change has reached ([TK9](bugs/TK9-deep-health-check-keeps-its-recorded-answer.md)). To count every call of the target's would count all the ordinary traffic. |

A process that was taken in only for a timer does not widen the scope by its own timers, unless one of the last two rules applies. So a scope is at most the story's processes and what their own timers reach.

**Holding back requests changes the timers' calls too.** The first case that was tried shares one counter between its timer and its handlers, to pick a peer, so the timer picks another. In a starved recording, health checks were 21 to 200 ms from their twins.

| Option for a call with another address, time or header | Outcome |
|---|---|
| No twin | Sound, but each such process brings in its peers. |
| Take a twin from any address, and ignore headers | **This was landed first, and gave a false cure** ([TK1](bugs/TK1-timers-call-gets-another-servers-answer.md)): after a failover, a poll of one server got the other's answer. |
| **Chosen:** give it the answer of a twin within 1 s, and believe that only if the placebo has the same call with the same twin | The change has then had no part in the difference. The placebo is run anyway. |

**One run of a case proves little.** SH3's passed with 3 processes, and later failed with 36. Twelve stories of one recording showed why. A timer that picks another peer may pick one that runs, and that one's next call is in no recording. Its target was taken in, which made more such calls.
So a call with another body, or with no twin at all, gets the answer of the nearest of its method, and that too stands only if the placebo has the same call. It also serves a report of counts, which differ once requests are held back.

| Processes that ran, of 60, in those twelve stories | Median | Most | Most rounds |
|---|---|---|---|
| A call with no twin has no answer | 8.5 | 37 | 13 |
| It is held against the placebo | 5 | 24 | 6 |

In the story of 24 the delay itself swaps two turns, so its timers do call others than they did.

**Calls that are under way at the change** end as they did, whoever made them. Before, they hung, and were not even listed.

## What is still taken on trust

Deadlines, and the ids of traces and requests, are not compared. A probe of `explain` has no placebo, so only its cause's own verdict checks a varied call. A story that passes three outboxes with no id in any of them, and is then polled for, gets a recorded answer that may be stale. So does a check whose server asks the story's process only through a third that does not run. The verdict is for the story alone in any case, and is never confirmed.

## Figures

With 60 small processes the rerun ran 60 of them, in 18 s of CPU and 2.5 GB. It now runs 3, in 1 s and 255 MB.
