# Reading a large window

**The problem.** `find`, `races`, `export`, `history W`, and `events` with no span fetched the whole window to one worker: 231 GB at full size. So did a `step` that left its segment, and a `trace` through a queue, for all the logs. With no usable worker, `replay` and `check` began to pull it all, with no look at the disk.
A pulled window has no frames, so each of those also replayed the whole fleet at once, which takes 60 to 160 GB (estimated). That holds for one epoch too, and so for a history's window.

**The decision.** `window.Remote`, which served only `why` and a short `events`, now serves them all. It is the pulled window's plan, whose chunks are fetched as they are read.

- A replay tells it which segments are next, and it fetches their frames, or has those [rebuilt](rebuilding-reads.md). So each process replays alone, and no command's code had to change.
- A search is dealt with the tasks of a cold history, a host to a task. Only the finds come back, and the links are read from the Remote.
- What would still be too much for one machine is refused before anything is planned, with the span or the number of processes that would do.

| Option | Why not |
|---|---|
| Open a shorter window of the epochs that `--from` and `--to` touch | It orders 3 slices and not 20, but they run at once, so the wait is the same. Links beyond its ends would be called unlinked. `races` has no such flags. |
| A lazy extension of the chosen segments | It lacks the other ends of their messages, and each extension stores the whole plan again. |
| Deal `events` and `export` too | Their observers are functions in the command, and an OTLP export traces across processes. An epoch of the whole fleet takes one worker ten minutes (estimated), and prints 20 million lines. Not built. |
| Refuse by the events in the plan | It would spare quiet fleets a needless refusal, but the plan takes minutes. An opened window knows only its processes and its time. |
| Mark uncertain order exactly, always | It reads every process's log around each event, so one process's 20 minutes would fetch all 155 GB. Beyond the limit every event is marked, which claims less and nothing false. |

A miss used to fetch its segment's whole log. Asking each process for its clock then fetched the fleet's first epoch. A miss now fetches two parts, and more the further a log has been read.

**Measured** with 24 processes for 23 s on three workers, in a build whose thresholds are shrunk. Sixteen questions gave the pulled window's output, byte for byte.

| | Pulled | Opened |
|---|---|---|
| Processes at once on one machine, for `find` | 48 | 8 |
| For `events --process` | 48 | 1 |
| For `export --about` | 48 | 4 |

**What is left.** Every one of these waits for the whole window's order, and its worker holds the whole plan, 2.5 GB (estimated). `state` and `step` parse that again for each command. `ui`, `report` and `diff` still need the whole window, and now say at once if it does not fit. None of this has run at full size.
