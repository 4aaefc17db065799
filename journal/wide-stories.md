# Why a story's rerun did not end

## The problem

At 300 processes, the rerun of a request that reaches 170 of them stayed in "searching the recording" until its worker held 48 GB. An ordinary story of 26 was stopped after four minutes, mostly for [its timers](timers-in-a-story.md).

The figures here are of the production profile at 300 processes, with `-traffic 0.3 -compute 0.01`, health checks and a wide request, and of one at 60 with `-shapes`. Each is one run, with `--local`, on 32 cores at a load of 130 to 600. A third of the requests timed out as they were recorded, so trust the counts more than the times.

## What was found

| Cause | How it showed | Now |
|---|---|---|
| A process's first segment got no new checkpoint. A benchmark asks about its first minute, when every process is in that, and so does an engineer after a deploy. | Each run of a wide story was of 46.8 s, and its search held 1.9 GB for 84 processes. All of that grows with the run-up. | 13.4 s and 1.2 GB. The table of descriptors follows a start-up. It equalled the next real checkpoint's in all 99 processes that were not dialling just then. |
| At each loss of notes, the attribution of work went over every channel that the process had ever made. | A history that passed a process at the messages level was stopped after 8 minutes, in that loop. | It keeps the channels that hold a value. The history ended within 90 s. |
| Each word of each match of the symptom was sought in every request. | 28% of the CPU, at 22 processes | One pass for all the words |
| The end of a session that is older than the log may free any lock, so it counted as a write to every row. | Another client's pool closed three connections. Those became rivals, whose requests took the story from 26 processes to 96. | A copy ends that session at its recorded time, so its process need not run. |
| A rival's trace began with all the story's processes, and fetched and ordered them again at each level. | Over 2 minutes, and stopped | It begins with the rival's own process, and on a worker with logs alone. It still took 95 s with `--local`. |
| A call that a proxy had lost made its sender a client of a store. | The statements of 37 other clients were sought, where there are 9. That this was why is read from the code. | Only a call that is no RPC counts. |
| A store's other clients were all fetched and replayed by the story's worker, if they use TLS. | Only by reading the code | Their hosts' tasks replay them. Only one that needs its senders is left to the worker, which has those rebuilt. |

**The 48 GB were not seen again.** A story of 128 processes with short run-ups peaked at 3.6 GB of live heap, and ended in 65 s. One of 107 with whole run-ups held 3.1 GB as its search ended. At 170 processes and the full traffic that is about 16 GB, before the runs and the garbage. So the first cause is the likeliest, and that is not proved.

## Wrong guesses

- **That the search has a term which is quadratic in memory,** such as the batches of a goroutine that relays jobs. No heap profile shows one.
- **That the stores are most of a first verdict.** Preparing four of them ran beside the search, and took at most 4 s for an ordinary story. Fetching, ordering and the run-up took 12 s, and the runs 12.

## Rehearsing less, which was not done

| Option | Why not |
|---|---|
| Rehearse only the story's keys | A plan serves every change within the story, and any bystander may be under way at one. Its next request would then be a guess, which spoils the verdict. Which requests are held back is known only from the search, which runs beside the rehearsal. |
| Leave out the run-up's requests that bear on nothing later | That is under half of them. A new request for such a key would become a guess. |
| Measure Redis's memory only from the change on | The room that the store is known to have is the most that it held in the rehearsal, counted from the image. A copy that began to count later could not be held against that. |
| Keep a store's plan when the scope grows | A plan holds the window's own connections and their stamps, and a wider window has others. |

Rehearsing 2,500 requests took 2 to 4 s at a load of 400. By that, the 13,000 of a story at the full rate take 10 to 20 s there, and were not timed on free cores.

## Memory

A story's size is worked out from the plan before it is fetched or widened, as that of all the traffic is. The plan does not have the sizes of messages, so reruns are also ended once the free memory falls below a sixteenth of what it was, or 2 GB.

## What it takes now

| A double booking at 300 processes | Wall, s | CPU, s | Processes |
|---|---|---|---|
| The first verdict, `cured` for the story alone | 53 | 90 | 26, and then 29 |
| The same again, with its logs fetched already | 39 | 79 | The same |

**Each is prepared and run twice.** Three of its health checks use TLS, so their targets must run, and only a run shows that. The shim shows the keys of a store's connection alone. With those of any, such calls could have their recorded answers too.
A story in a starved part of the recording still grew to 64 processes, and was stopped. Requests that had begun before its logs looked like background work.
**A store's other clients under TLS still widen a story.** Their writes are filed without being decrypted, so each may bear on anything. In one trial the only such client was taken in.
