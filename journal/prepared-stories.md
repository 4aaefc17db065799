# Prepared stories

## The problem

No rerun of the production profile had finished at full size. At 60 processes a story's verdict took 63 s, of which 5 were simulation.
A timeline of one showed the rest: the same logs were replayed for each purpose and each run, a wider scope began again from nothing, and a store's 96 other clients were fetched and run only to check its copy.
The least that a verdict needs is one replay of the run-up, one restore of each store, and then four short runs, which can be made at once.

The rule for every change here was that nothing may be presumed. What is kept is named by all that it is a function of, and a test demands the same answer and the same window, to its hash, from cold, kept, damaged, on two cores, on a worker, and on another once that is killed.

## Hearing a run as it goes

A verdict needs the bytes of each message, and a log has only their hashes. So each run was written, and then replayed to hear it.

| Option | Why not, or why |
|---|---|
| Keep payloads in the derived window | It makes the window many times larger, and every other command would have two ways to read one. |
| Judge inside the simulated kernel | The verdict's code would have to be written again for a stream, and could then differ from what `find` shows. |
| **Chosen:** a listener on each tape keeps what a replay's observers would hear (`replay/transcript.go`) | The same code judges. Only the run that is kept is replayed, beside the judging, and must give the same bytes. |

The recording's transcripts are kept for each segment, so a wider scope replays only the new process.

## Controls at once

A scoped verdict starts its likely controls with the first run, since their changes do not depend on it. One that is not needed is cancelled. With all the traffic they start after it, as many as memory allows.
`Foresee` reads from the recording's timeline which processes and requests a run would show to be lacking, and widens the scope before any run.

## A store's other clients

| Option | Why not, or why |
|---|---|
| Run them | 14 GB were fetched at full size. |
| Leave them out, on a premise | It was a guess that none of their writes bore on the story. |
| **Chosen:** take only their statements, from the frames that the hosts have cached (`scratch/others.go`) | The copy is rehearsed with them, so it is checked as before. A write that bears on the story brings its process into the scope. |

The story's own requests come from the frames too, and from a replay only where those are gone.
Their stamps depend on which logs are ordered together. So the other clients are read once, for the narrowest scope, and a story's segments are fetched by themselves even if the history's window has them.

## Confirming

All the traffic runs from new checkpoints just before the story, and is prepared as a story is.

A history's window is of whole epochs, and a story lasts a second or two. So for half an hour the confirmation stopped once the story's text had been absent for the history's `--gap`, which took one story from 39 s of simulated time to 8.
**That gave a false verdict.** A delayed request took another branch, slept for 9 s, and then raised the symptom; the verdict was `absent`, and confirmed. The recording's silence says nothing of a branch that it never took.

| Option | Why not, or why |
|---|---|
| Go on to the end with the story alone | It misses a sweep or a later request that finds what the story left. |
| Stop once every process has rejoined its recording | None does, since its memory differs for good. |
| **Chosen:** run to the window's end, or for `--for` | It is what the same command does on a pulled window. A story's verdict that is to stand by itself is followed as far. |

## What a worker keeps

| Option | Why not, or why |
|---|---|
| A session with a protocol of its own | It needs its own recovery. A task with an affinity key has that already. |
| Keep the scope, as widened | The next answer would depend on who had asked before. |
| Keep paused processes, and fork them | It holds 3 GB for each story, to spare under a second of restoring. Not built. |
| Send only the story's runs, and confirm on the command's machine | A laptop has less memory than a worker, and would fetch the fleet. |
| **Chosen:** the whole command is one task, and the worker keeps each prepared selection by its name (`scope/prepared.go`) | Each command begins with the narrowest scope, and finds every step of its widening ready. |

Each prepared selection has its own restored stores. Sharing one set had made a store's plan depend on the runs before it.
The backups go with the task, file by file, with their dates, since a dump's date says which writes it holds. A WAL archive that has grown is another input, so the stores are then restored again.

## Figures

These are of the production profile with 30 processes and `-compute 0.02` or `0.04`, with four scratch stores, and with no worker. The story has 18 processes. Each is one run, on a machine of 32 cores at a load of 30 to 150, so the CPU is the better guide.
The changes were not measured apart, but for those that are named above.

| | Wall, s | CPU, s |
|---|---|---|
| A story's first verdict: fetching and ordering 4.1, the new checkpoints 4.6, searching and restoring 4.9, the runs 5 | 18.9 | 60 |
| The next, kept on disk: loading 1.6, studying 1.0, restoring 1.2, simulating 0.7, writing and judging 1.5 | 5.4 | 40 |
| `explain --traffic story`, kept, in 15 reruns | 25 | |
| All the traffic for 5 s | 22 | |

The simulation itself is 0.7 s, so a kept story is about eight times its roofline.

**At 240 processes every target is missed.** This is one run of one story, at 75efc609, on a quiet machine of 32 cores that also ran the fleet: `examples/production -processes 240 -hosts 48 -compute 0.25 -checkpoint-every 20s -for 45s -seed 21 -faults=false`.
The story has 27 processes. Each command was first tried on the worker, which failed, so its time includes that. The reason was not kept; on a smaller fleet it was the masked `/proc` (below).

| | Target, s | Wall, s |
|---|---|---|
| The first verdict, `cured` | 15 | 41.6 |
| Two later ones, `cured` | 3 | 24.1, 25.6 |
| `explain --traffic story` | 40, with its confirmation | stopped at 50, after 13 reruns |
| All the traffic, for 5 s | 90 | stopped at 22, for want of time |

0.7 gave no figure: it lost over half of that fleet's requests, and its history was stopped at 40 s.
**No cure of the production profile has been confirmed yet.** With 40 processes under faults, five stories were asked at once, with `--for 5s`, and none had ended after 95 s. So the cure for far clients (below) is shown only by its unit test.

## Wrong guesses

- The simulation was taken to be the cost of judging. It was `sendOf`, which searched a log for each delivery: 4.4 s of CPU in one verdict.
- No verdict on the production profile was lost to a store, at first. A story in the epoch of a host's loss was refused outright, and a dead replica was taken for one that the scope needed.
- Every verdict with all the traffic was inconclusive, since "the server was slow". That was put down to the crowded machine. In fact a request was compared with the quickest like it from any cluster, so every one from another continent was slow.
- The worker passed its test, and could not start one scratch copy in the production profile. A machine there masks a file of `/proc`, as a container does, and the kernel then allows no new `/proc`. The command had fallen back to its own machine, so the answers were right. Leaving `/proc` empty failed too, since a copy's state and its work are read there. A worker now tries a sandbox first, and declines at once.
- A recording that is made beside other work is of no use. Its busy services fall to the messages level, and half of its requests time out.

## What is left

[Scratch copies on workers, and large backups](reruns-at-full-size.md), have since been done.

- A process's first segment is not shortened, so a story soon after a start or a deploy has the whole of that run-up in every run.
- Decoding logs is the largest part of a kept story's CPU. Each run studies them again, and pairs its whole window, even a control's.
- The proxies are still served between waves, and `simkernel` is still one package.
- All the traffic of 2,400 processes does not fit on one worker.
