# One replay driver

**The problem.** Four loops fed a tape: replay's tasks, stepping, the rerun's actor, and the rerun's search for last pauses. Each matched the process's replies to its
events in its own way, and each had its own idea of a reply out of turn. Two pools of pinned workers had the same futex code. Offload and the payload cache would each have
had to change all of them.

**What was chosen.** `replay/driver` keeps one queue of what the process has yet to confirm: events, and requests for its question. Any reply confirms all that came before
it. Callers differ only in where events come from, and in which of four waits they use.

| Wait | Returns when | Used by |
|---|---|---|
| `Flush` | the bytes that were asked for are back | replay, when a reader needs a write; a rerun's wave |
| `Confirm` | every queued event has been followed | replay, every 512 events; stepping |
| `Question` | the same, with the next question | the search for last pauses |
| `Offer` | the same, after answers that may not fit | a rerun's runs of clock readings |

**What was not.** An interface of the form `RunTo(event)`, which reads the log itself. A rerun invents its events one at a time, and a replay must stop where a payload is not
yet made, so both would have needed a way round it.

`replay/pool` is the replay's work-stealing pool, with the two things that the rerun's had: a time to poll before sleeping, and a caller that joins as the first worker.
Which worker gets which process stays with each caller, since one deals in waves and the other follows a message to its reader.

**Checked.** On a window of the demo, the commits before and after gave the same digests for every process, in the replay and in a rerun with a delay of 150 ms.

**What it cost.** A window of 60 Larkspur processes for 20 s, on 8 cores of a quiet machine, by turns with the commit before. Every run gave the same digests.

| Seconds | Before | First try | Before | Second try |
|---|---|---|---|---|
| Replay | 2.9 to 3.4 | 3.1 to 3.3, and once 16.9 | 3.3 to 3.5 | 3.0 to 3.9 |
| A rerun of 8 s | 7.7 to 8.5 | 8.7 to 9.2 | 9.2 to 10.8 | 9.5 to 11.6 |

The first try gave every worker the rerun's spinning lock. That is safe when a few workers spin, but replay has one for each P. The likely cause of the run of 16.9 s, which spent 20 s in the kernel, is that a
holder was preempted while the others kept every P busy. The lock now parks after a short spin. The first try also allocated for each answer that a process refused, which in a rerun is most offers.
The second pair of columns is of another window and a noisier machine, and its candidate had some unrelated commits too. Its replay was about 8% slower at the median; a second checksum of each write was then removed, which was not timed.
