# A rerun of an overloaded fleet

## The problem

After a delay of 1 µs, 2,958 replies once went from 503 to 200 ([rerun-speed.md](rerun-speed.md#the-replies-that-were-gone)). A process that had left
its log went at its life's average pace, with every step of over 0.5 ms cut short, and never lost its core. So any backlog drained, and `diff` put that down to the change.

To see it at will, `go run ./bench overload` puts the 36 services of a Larkspur on one core, delays a message by 1 µs, and follows that for 8 s. Whatever then differs is
the model's doing. A reply's **shift** is how much later it is than in the recording. The first recordings were made by hand in the same way, on a machine of 32 cores at load 15 to 85,
where others used that core too. A rerun gives the same bytes on any machine, so every design was tried on the same windows.

## What a log knows

It does not say who had the core, but it does say when each process lacked one.

- A long step that was not a wait: the process had work, and made no event.
- A wait that went on after a write had come. Only a write from the same cluster counts, since a cut link looks the same.

Those are its **stalls**. Between them it has a **pace**, which under load is not its usual one.

| 3.7 times the usual load, 447 requests unanswered | Shift, ms: p10 | median | p90 | Replies only in the recording | only in the rerun |
|---|---|---|---|---|---|
| Before | -689 | -132 | 0 | 1 | 295 |
| Stalls in mid-work | -597 | -89 | 0 | 9 | 100 |
| And those in waits | -594 | -90 | 1 | 4 | 115 |
| Both, in place of the recorded latencies | -1,032 | -193 | 0 | 0 | 786 |
| No stalls, but the pace of each 0.1 s | -169 | 5 | 176 | 35 | 60 |
| **Both, the latencies, and that pace** | -229 | 0 | 113 | 29 | 77 |

The pace alone does as well here, but not for a process that was stopped for 2.5 s: its timers went on firing, and a tenth of all replies were over 700 ms late, as they were before.
With the stalls that is 2 ms.

## Before and after

Each cell is the median of three changes, before → after.

| Recording | Shift, ms: p10 | median | p90 | Replies in only one | Double bookings in only one | |
|---|---|---|---|---|---|---|
| The usual load | -0.9 → -0.2 | -0.1 → 0.3 | 0.3 → 1.3 | 0 → 0 | 1 → 1 | |
| Three times that | -10 → -3 | -0.2 → 0.2 | 0.2 → 2.9 | 0 → 0 | 0 → 0 | |
| A link cut for 3 s | -3.3 → -0.8 | -0.3 → 0.3 | 0.2 → 2.4 | 0 → 0 | 2 → 1 | |
| Two processes stopped for 2.5 s | -1.6 → -1.9 | -0.2 → 0.3 | 731 → 2.1 | 0 → 0 | 1 → 0 | |
| 8 hogs on the core for 3 s | -445 → -288 | -0.8 → 0.2 | 1 → 75 | 0 → 0 | 2 → 0 | overload |
| 40 hogs | -372 → -285 | -1 → 0.3 | 115 → 155 | 0 → 0 | 4 → 2 | overload |
| 2.6 times the load, on a busier core | -657 → -320 | -52 → -0.2 | 0 → 46 | 3 → 2 | 10 → 12 | overload |
| 3.7 times, 447 unanswered | -689 → -229 | -132 → 0.1 | 0 → 112 | 296 → 106 | 8 → 5 | overload |
| 4.3 times, 1,330 unanswered | -558 → -255 | -126 → -1.2 | 0 → 82 | 787 → 442 | 5 → 2 | overload |

So the median reply is now on time, and an overload is still somewhat too mild. What is left is mostly scatter: a queue adds up the model's small errors, and which requests
time out is then chance. The price is that a calm fleet's replies, which were 0.1 ms early, are 0.3 late. A thin race can go either way there too, as it could before.

Those windows chose the design, so they flatter it. [On new ones](measurements-0.1.md#a-rerun), recorded afterwards, the gain is smaller: in the worst, 849 replies came that never had, against 1,460 before.

## What to do about the scatter

| Option | Why not, or why |
|---|---|
| A line among the assumptions | What we had. Nobody reads it before believing a cure. |
| A control: subtract what a negligible change also alters | Not built. Where outcomes are chance, two runs should not be expected to alter the same ones, so the rest would still be blamed on the change, and with more authority. It doubles the wait. |
| Simulate the host's cores | Not built. The logs lack the other users of a core, and which processes share one. |
| Refuse, unless a flag is given (d71b9d5) | Built, and dropped. It refused two of our own fault tests on a busy machine, and an incident often *is* an overload. A sealed window that cannot be rerun fails the main job, and a flag that everyone passes warns nobody. |
| **Put it in the derived window's label** | Chosen. It stays with the window, and heads the output of `rerun` and `diff`. |

The label needs a sign that a machine which is merely busy does not show.

| The most of any second that any process was stalled for, pauses aside | |
|---|---|
| The rerun tests, two fleets at a time on two cores of the busy machine | 20% |
| The first three recordings above | 7%, 54%, 32% |
| The five overloads | over 90% |

Those counted waits of over 1 ms, and so are somewhat high. An **overload** is 75% of each second, for seconds in a row. A single stall of over 2 s is a pause, and does not count.

## Wrong guesses

- That no machine which is merely busy would show 3 s of that. At a load of 120 on 32 cores, and on two cores that others shared, it did.
- That stalls were the missing part. They took a third off the median. The rest was pace, probably because a saturated process is preempted, and polls, so often (1,315 times in 5 s live, and once in the rerun), and that time was in no average.
- That with stalls the recorded latencies could go, as counting a wait twice. It was the worst design of all.
- That they never do count it twice. With every wait of over 1 ms as a stall, the calm fleet's p90 was 2.3 ms, and at three times the load 12.8. Only those of over 20 ms count now.
- That messages which wait long are the sign of an overload. With 447 requests unanswered, 1% had waited 0.1 s. The queue was inside one gateway, and in front of it.

## What is left

A stall is kept at its time even if the change removed its cause, say a call that blocked. One of 0.1 s or more is listed as assumed, under `its host`. Nor does extra work in one process slow its neighbours.
