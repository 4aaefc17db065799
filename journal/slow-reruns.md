# Why a story's rerun took minutes

## The problem

[At 2,400 processes](where-the-time-goes.md#the-rerun) a story's first rerun took 207 s, of which 90 passed in silence, and a later one 56 s. Both were inconclusive, for want of a process. At 300 processes both took over 100 s.
The earlier measurements had used epochs of 10 or 20 s, on fleets in which one story passes nearly every ledger. So this time the recording had the full size's epoch and its load on each process:
`bench production -processes 150 -compute 0.25 -warm-up 5s -calm 70s -for 95s`. One story there took 75 s, and then 29.

**The silence was partly the command's.** It dropped any line that came within 2 s of another, and long steps begin just after short ones end. Now every step that lasts 2 s is named, and then timed (`internal/steps`).

## What was found

| Cause | How it showed | Now |
|---|---|---|
| A server tags its first reply on a new connection, in case a recorded client's greeting is on its way. If the client is a proxy or behind NAT, the later writes have none, and the table of descriptors gave up on that connection for good. | 2 of 27 processes got no new checkpoint, so every run followed 20 s and not 11. Late in an epoch it would be 65. | The table follows it, as the shim does. After a read whose tag was lost, it waits for the next that has one. |
| Another request's `Post` to a ledger hung at a cut, and was retried 5 s later by a goroutine that had outlived its request. That looked like background work. | The scope grew by that ledger, and all was prepared and run again, in later reruns too. At full size 31 of 32 ledgers are cut. | A call is its request's retry if that request started the goroutine, and its earlier call with the same method and bytes has had no answer. |
| A scope's window reaches up to 7 s beyond its rerun, so that other delays can share it. A process with a gap in that time was not run. | A story 8 s before its desk's host was lost took 152 s to be inconclusive. | The window ends before such a gap. That story is cured. |
| The statements of a store's other clients come from their frames. A plan names none for a part that kept all its reads, and one that was uploaded after a host's loss was not looked in. Every such client was fetched, ordered and replayed by the story's worker. | **Only by reading the code.** A lost ledger is heard by all 96 clients, and their logs would be about the 1.4 GB that were fetched. | An uploaded frame is read. The task of a client's host replays it if it must. That was tried by hiding a third of the frames. |
| A replica that was lost with its host counted as running while any other host was missing, and had no name in the scope's window. | Only by reading the code, and by its test. | The plan says which had ended. A reason names the process, and why it cannot be run. |
| A client's pool opened a TLS connection and never used it. Its hello, 3 ms late, was taken for a request that had been held. | One story of six was inconclusive. | A connection whose every byte is a handshake holds no request. |
| A scoped run was counted as two cores, though its processes take turns with one thread. | On a worker of 8 cores the fourth control would wait for the others. | It is counted as one. Not measured. |

Restoring the stores also waited for a replay of the story, to learn what its clients had written to proxies. It now asks only for the store's own connections.

| Option for the retry | Why not, or why |
|---|---|
| Excuse every call after the story's end | A sweep may raise the symptom then. |
| Excuse all that a held-back request's goroutines do | One may serve the story later, as a batcher does. |
| Excuse any call with the bytes of a held-back one | A poll may say just what a request once did. |
| **Chosen:** the goroutine, the bytes and the missing answer together | A poller that another request starts, and whose first call hangs, is still taken for that request's. Such a verdict is labelled as not confirmed, since that request is held back. |

## Wrong guesses

- **That the 2,400 gaps in a scope's window cost time.** With 2,250 made-up ones, no function that reads them shows in a later verdict's profile.
- **That a moved call picks another replica, so that the scope grows level by level.** A request's random numbers follow its recorded twin, and no story did that.
- **That PostgreSQL's recovery waits for the fetching.** It begins with it, if it has 256 MB to do. Its line of progress was the last before the rehearsals and the search, so the 45 s were probably of all those.

## Figures

**No figure is of a quiet machine.** It had 32 cores, at a load of 230 to 570, so go by the CPU. These are of one story of 27 processes, with `--for 5s --traffic story --local` and `GOMAXPROCS=8`. The two builds ran side by side, twice.
The first verdict includes fetching the history's window. The later one begins from what is kept on disk, so it restores the stores again, which a worker would not.

| | Before (2d2fc3a6): wall, s | CPU, s | After: wall, s | CPU, s |
|---|---|---|---|---|
| The first verdict | 181, 189 | 240, 250 | 108, 115 | 101, 97 |
| A later one | 94, 66 | 179, 104 | 50, 60 | 61, 56 |
| `explain`, which named the race in 39 reruns | Not timed | | 323 | 451 |

On a worker with all the cores, at a load of about 270, the same story took 75 and 29 s before, and 26 and 10 s after, in one run each.
The changes were not measured apart. In the first of those runs, the needless widening was 40 s of the 75. This story has no gap, uploaded frame or unused connection, so those changes gave it nothing.

A rehearsal on real machines, with 300 processes and workers of 8 cores, had most of these changes. A story during a host's loss was stopped there after 90 s: it took 29 s to prepare and 30 s to run, and was then widened.
Its five runs took several times as long as here. Each had been pinned to whichever core its goroutine was on, and five on eight cores share one four times in five. Now each claims its own. **That this was the cause is not shown.**

Eight stories of the recording were rerun, at these times since the faults began. Six were cured.

| Story's time | Its verdict, for the story alone |
|---|---|
| Three in the calm time, and those at 17, 28 and 50 s | `cured`. One of the calm ones needed the fix for an unused connection, and the one at 17 s that for a later gap. |
| 13 s, during a deploy | `inconclusive`: a desk's address was down for part of the recording, and a new connection to it was a guess. |
| 20 s | `inconclusive`: one of its desks was lost with its host during the rerun. |

None was tried in the cut, or checked against the same delay made live.

## What is left

- **Both targets are missed.** What remains is spread thin. Of a later verdict's 23 s of CPU on the worker, decoding logs is 3.5, simulating 4.1, restoring images 2.2, and decoding the proxies' traffic 1.6. All but the simulating is the same in each of the five runs.
- A wider scope prepares everything again, its stores too, and a later rerun first repeats the runs that found the narrower one too narrow.
- A process's first segment is still not shortened, so a story within a minute of a deploy has that run-up in every run.
- A client of a store whose frame is lost needs its senders, of which it has some 70 at full size. The story's worker still replays those.
- The reasons that keep [a cure with all the traffic](profile-verdicts.md#reasons-that-are-left) from being confirmed are as they were.
