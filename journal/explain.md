# Searching for a cause

## The problem

In a real overbooking, the engineer found the cause only by knowing it. `races` looks within one process, so it misses two replicas that share a row, and it does not say which race matters.

## What to try

| Option | Why not, or why |
|---|---|
| Every delivery in the symptom's causal past | Under load that is the whole fleet within 0.3 s. |
| The pairs that `races` lists | It needs a model of what is shared, which a database defeats. |
| **Chosen:** the work of each request that holds the story's text or led to the alarm | It needs no such model: a rerun is the test. With no text, requests that overlap the alarm's are added. |

Only later is tried. In a race of two, one that comes earlier is the other coming later. The exception is a timeout, where the other is a timer. So a timer can now be delayed:
the runtime takes a fault for the answer to `OpTimer`, and sets the timer again. Holding the process's clock would have needed no hook, but it delays all its timers alike, and so changes no race between two of them.

The first delay outlasts the story's other work, which undoes any race with it. Others follow only if nothing is confirmed, since a long delay may meet a timeout. Requests come before timers and replies, as the more useful answer.
A request that passes three services cures at each of them, so only the last is kept. That is the process in which the race is decided.

A long story is cut to the events nearest the outside. Keeping the latest was tried first: on Larkspur that left out both orders, and after 279 reruns it said, falsely, that no timing cures the symptom.

A probe is a verdict with no controls, and ends a second after the symptom would have shown. So a postponed or hidden alarm is refused by the same code as in `rerun`. Only the final delay gets controls and the whole window.

## What was seen

Each is one run, on five shared cores of a busy machine.

| Window | First cause | Time |
|---|---|---|
| Larkspur: 12 processes, 5 s at 8 arrivals a second | The rival's `Book`, 88 ms later, after the other region's `Announce` | 37 s |
| Two replicas that check and insert in PostgreSQL, with a scratch copy | The second request, 513 ms later | 15 s, with the restore |

## Two reads of one row

The search needs no model of what is shared, but its answer reads better with one. If the delayed request and another each read a row or a key of the story, got the same answer, and then wrote it, the summary says so first, with the lines of the read and the write (`rows.go`).

In a large fleet the probes are [scoped reruns](scoped-reruns.md).
