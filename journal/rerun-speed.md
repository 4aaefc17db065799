# A rerun on all cores

## The problem

The goal is the outcome of a delay, followed for 10 s, in two minutes, for 2,400 processes. [The first rerun](rerun.md) was one loop over
all events in order of time, on one core. The wait had four parts, and only one of them was the simulation:

1. the **run-up**, up to a minute of the whole fleet from its checkpoints to the change;
2. the 10 s that are followed;
3. reading the logs beforehand, which kept 184 bytes for every read and write of every segment that it touched;
4. `diff`, which replayed both windows whole, and so the run-up twice more.

Unless it says otherwise, a figure is from one run on a quiet virtual machine of 8 cores, with Larkspur at full load, a change 29 s into an
epoch of 30, and so every process checkpointing during the 10 s. [The totals](measurements-0.1.md#a-rerun) were taken three times, but for the largest.

## Following the change: waves

The same bytes must come out on any number of cores, so nothing may depend on which process happens to run first.

| Option | Why not, or why |
|---|---|
| Run a process only once the change reaches it | Not built. It reaches all of Larkspur's processes within a third of a second. |
| Keep the one loop, and fetch the next questions ahead on other cores | Not built. Every event would cross between cores, which [cost three times the event](rerun.md#speed). |
| Guess, and roll back | A process cannot be rolled back for less than an image. |
| Ticks as long as the shortest latency | Exact, but the shortest is some µs. See the lead of 1 below. |
| Ticks of fixed length, with each message put off to the next | Not built. It would slow every hop, by half a tick. |
| **Waves up to a horizon that slides** | Chosen. |

In a wave, every process that is due within a **lead** of the earliest takes a turn, and touches nothing but its own. Its writes are delivered
between waves, in a fixed order, and the rare steps that touch others (dial, bind, listen) are taken there too. A message keeps its own time of
arrival: a reader that was idle wakes in the next wave at just that time. Only one that has meanwhile looked for input, for some other
reason, sees it late. A process that is still in step waits for the write that its log names, so no lead can make it leave its log. What an
outside server is asked goes into one queue in strict order of time, or a delay of zero would seem to have reordered a database's queries.

| Lead, µs (360 processes) | 100 | 250 | 500 | 1,000 | 2,000 |
|---|---|---|---|---|---|
| Waves | 89,946 | 44,898 | 29,601 | 20,328 | 13,604 |
| Wall time, s | 25.8 | 21.7 | 17.8 and 20.9 | 15.9 | 15.3 |
| The longest turns of all waves, which no more cores can shorten, s | 23.1 | 17.9 | 13.8 and 16.0 | 11.5 | 10.1 |
| Writes seen late | 0.05% | 0.2% | 0.6% | 1.2% | 2.3% |

In that table a turn could run on past the horizon for as long again, so as to finish its message with a warm cache. For the same bound on
lateness, 1 ms, it proved better to move the horizon: 500 and 500 took 18.9 s, 750 and 250 took 16.8, and **1,000 and none** 15.4, with 1.4% late.

What does that cost in truth? A message was delayed by 1 ms at 120 processes, and the time of each reply in the next 3 s was held against
the recording's. This counts no wall time, and ran on a busy machine.

| Lead, µs | Waves | Writes seen late | A reply's shift, ms: p10 | median | p90 | mean |
|---|---|---|---|---|---|---|
| 1 (strict order) | 225,191 | none | -2.32 | -0.23 | 0.67 | -0.50 |
| 500 | 8,946 | 4.0% | -2.11 | -0.14 | 1.37 | -0.25 |
| **1,000, and no running on** | 7,493 | 6.5% | -2.19 | -0.19 | 0.79 | -0.37 |
| 2,000 | 5,503 | 8.6% | -1.91 | -0.02 | 1.63 | -0.05 |

So the lead adds less than half a millisecond to a request of about twenty messages, where the model's own guesses are already out by one or
two. Each rerun reports how many writes were late.

Two smaller things:

- **Clock readings are sent unasked.** Five follow each answer. The tape driver already stops at an answer that does not fit and says what
  it wanted instead, so this needed no change to recorded binaries.
- **Checkpoints wait for a multiple of 0.2 s.** An image takes some 50 ms, and 2,400 of them, each holding up a different wave, would take
  two minutes by themselves.

## The run-up: both ways

Before the change nothing can come that a log does not name, so the lead can be a second. That was the first version (5280fd5), and it kept one
engine for everything. The second hands the run-up to the replayer, which has no barrier, and takes over its processes. The world then goes over
the same events with no process behind them, to learn the sockets and files. The replay notes for it the questions of the rare system calls,
and the bytes of writes that may still be in flight.

| 29 s of run-up | 120 processes | 360 | 120, on 32 cores at load 20 to 50 |
|---|---|---|---|
| In waves | 10.7 s | 20.4 to 23.7 s | 23, 31 and 48 s |
| **By the replayer**, and the world's own pass | 6.6 + 0.1 s | 12.9 + 0.3, and 13.8 + 0.3 s | 10.7 + 0.2 s |

In waves, the longest turns alone came to 15 to 17 s at 360 processes, so 32 cores would have gained little. The replay is bound by CPU.

## What is not done twice

- The derived window names the recorded chunks for all that happened in step, and `diff` passes over the chunks that two logs share.
- Traffic between recorded processes is studied only from 2 s before the change to 2 s after the end. Outside that, a connection needs only its peer.
- At the change, every process is imaged. From those images the rerun leaves two **excerpts** in its cache: ordinary windows, of the recording
  and of the rerun, in which each process's last event before the change has given its place to a checkpoint. `diff` replays those. At 120
  processes it fell from 36.5 s to 6.3 s, for 1.2 s more in the rerun. The price is disk: 441 MB where the window has 97, since these images
  are not tidied. A test requires the same answer with the excerpts and without.

## What is left

**At 2,400 processes on 32 cores the goal is missed.** The window was recorded on that one machine at a third of the load, with 7.6 million
messages in two epochs of 60 s. The rerun took 162 s and then 143, and `diff` about 30 more. By the second one's progress lines:

| Study and restoring | Run-up | The world's pass and the images | Waves | Writing |
|---|---|---|---|---|
| 10 s | 23 s | about 40 s | 63 s | 6 s |

The third figure is some eight times what 360 processes foretold, and has not been profiled. It writes about 3 GB, so look there first. The waves
numbered 37,180 in all, at 1.7 ms or more each: the likely cause is that among 2,400 processes some one always has a long turn. At full load
the run-up would be three times as long.

That rerun also failed the benchmark's check, with 861 replies gone against 10,515 that differed. [The next section](#the-replies-that-were-gone) has the likely reasons.

At 360 processes, with a lead of 500: study 1.3 s, run-up 13.3, images 2.5, waves 21.2, writing 1.1, `diff` 16.1. During the waves, the processes took 31% of the
samples (a third of that in the kernel, on their tapes), the world and its side of the tapes 22%, and workers waiting for a wave to end 38%.

- The run-up costs what a replay costs, and only a shorter epoch cuts it. A second rerun of the same message could begin at the first one's
  excerpt; that is not built.
- The rerun could keep what was said as it goes, and spare `diff` one of its two replays. We kept the replay, since it also proves the result.
- A wave waits for a worker that has lost its core. On a machine at load 20 to 50, the waves of 120 processes took 14 to 21 s, against 11 on the quiet one.

## The replies that were gone

The window of 2,400 was not kept, so we recorded 600 processes on 8 cores (`-epochs 2 -checkpoint-every 20s`), once at each of three loads. At 0.33,
which is the same density, and at 0.45, the fleet stalled for about five seconds as it checkpointed. At 0.7 it collapsed, and left 41,578
requests unanswered. Only that one failed the check. There were two bugs.

| Replies gone, of those that came and differed | 0.33 | 0.45 | 0.7 |
|---|---|---|---|
| Before | 33 of 6,860 | 69 of 9,414 | **1,074 of 3,750** |
| With `diff` fixed, on the same rerun | | | 86 of 5,211 |
| With the latencies fixed | 0 of 6,854 | | |
| With both | | 1 of 9,431 | 64 of 5,874 |

With both fixes the benchmark also passed on a new recording at 0.7, which proves less, since that fleet did not collapse.

**`diff` took one request's error for another's.** Of the 1,074, 975 were 503s, and they were not gone at all. `diff` first struck out the messages
that both runs had word for word, and only then paired replies by request. Errors are alike, so the wrong ones were struck out, and left a reply
"gone" here and a "new" one there. It now pairs first. This is the likeliest cause at 2,400: that load makes some 27,000 replies in 10 s, and only
11,400 were counted, as if the rest had been errors or never sent. **It has not been confirmed at that size.**

**A stall outlived itself.** A message took as long as the nearest one recorded on its connection. On a quiet connection that may be seconds away,
in the stall. At 0.33, in the last three seconds, when the recording was calm again, a request took 11 or 12 ms on average live and 22 to 26 in the
rerun. An outside client's next request waits on the connection that it was recorded on, so a tenth of the replies came over 100 ms late, and
those near the end fell off it. Now a trip that is not within 50 ms counts for no more than the nearest between the same two hosts. The same requests take
10 or 11 ms, and a reply's shift is 1 ms at p90. We take the lesser of the two, since the other trip may have met a stall of its own reader's.
The price is that a stall, which was already too mild, is milder: in its worst second a request took 534 ms live, 326 before and 299 now, and in
its first 304, 254 and 176. A quiet connection that is always slower than its hosts' others is also made too quick.

Ruled out, at this size: that waits for a core became the processes' pace and saturated them (the slowest gateway's was about 20 µs an event at both
0.33 and 0.7), and that new connections failed (nothing was unanswered in the rerun that failed the check).

**What was still wrong was the opposite of what we feared: a rerun was healthier than an overloaded recording** ([since mended in part, and owned up to](rerun-overload.md)). Processes did not compete for cores in it.
At 0.7, 2,958 replies went from 503 to 200, and at 0.33, 22 double bookings were gone, after a delay to one message. That could pass for a cure,
and `rerun` said nothing. It now lists as assumed every message that it held up by 0.1 s more than the quickest between those clusters (102,859 at 0.7,
and 9,770 at 0.45), and each client's request that waited that long on its connection or was still waiting at the end. Each line says that this may happen
whatever the change.

## Wrong guesses

- That the simulation was the wait. Once it ran in waves, `diff` took longer than the whole rerun.
- That one engine could serve for the run-up as well, since waves there would be large. They were 9 turns at 120 processes and 32 at 360:
  a chain of calls advances one hop a wave, however far off the horizon is.
- That spinning workers were free. With 30 of them for 120 processes, two thirds of all samples were of waiting. There are now as many as the
  square root of the processes.
