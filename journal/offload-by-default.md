# Offload by default

## The problem

With offload off, a service in which a tenth of the requests compute for 4 ms was exact for 2 to 23% of the time; with it on, for 72 to 100% ([floods.md](floods.md#what-it-gives)). A fifth of the production profile's services compute.
But a process that had offloaded since its checkpoint began a rerun with memory that counted as a guess, unless a file declared its service free of data races. So turning offload on would have made ordinary verdicts inconclusive.

## What is known of such memory

A replay runs each stretch by itself, at the event that ended it. That is a legal execution, in which the goroutine was preempted for a while. Before a rerun, each segment that offloaded is replayed to its end, and compared with every digest and with the next image.

- If it diverges, a race took effect. The process is left out, and a verdict that needs it is inconclusive.
- If it does not, the recording is of that execution as much as of the live one. They can differ only by a race whose effect reached no event, and was gone by the next checkpoint.

## The options

| Option | Outcome |
|---|---|
| A declaration, `no_data_races` | Built, and deleted. It is the owner's word, and nothing checks it, so it made no verdict truer. A fleet that had not heard of it got none. |
| The declaration in `reprise build` | It is written once, but is still only a word. |
| A control that runs each stretch at its start | Evidence and no proof, since two reads with a write between them agree in both orders. Not built. |
| A proof by page protection | A hot loop that shares a page with the serial thread would be single-stepped (reasoned). Not built. |
| Offload off | The process leaves for the messages level, where there is no replay and no rerun at all. |
| **A verdict on the execution that verified** | Chosen. |

A rerun was always of one legal schedule among many, and its controls show that the symptom comes of the same memory with no change. Now the part before the change, too, is one of the executions that fit the record. `assumed` names each such process.
`state` claims the live values, so it still marks them as unproved.

**What that gives up.** A program with a data race that left no trace can behave live as its rerun does not. [A test](bugs/N-rerun-trusts-an-unseen-race.md) builds one, and it stays a known issue.

`reprise record` still does not offload unless asked. It is used to catch one run of a program that may well be racy.

## Evidence

With it on, `TestStorm`, `TestStormAtTheMessagesLevel` and the production profile's test each passed once. [under-load.md](under-load.md) has what it gives, and a race that it lost to the rule for leaving the thread.
Its cost in storage at full size is not known: a segment that has offloaded logs every payload, and its peers keep what it sends.
