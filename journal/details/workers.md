# Workers, in detail

These are the thresholds and rare cases behind [workers.md](../../docs/workers.md), as of 0.8.

## What runs where

| Command | Runs as |
|---|---|
| `replay` | A task for each host and epoch, in that host's cluster, fed from [its payload cache](../../docs/cache.md). Those of a long window begin at once, while it is ordered and cut. |
| `check` | A task for each host and epoch, which reads its logs, and one for each epoch, which matches the ends of its messages. They wait until the whole window is ordered. |
| Ordering, for those two and for `pull` | A task for each minute. It has each host's logs read in their own cluster, and gets about a tenth as many bytes, with no payloads. |
| `history -o` | A task for each of the story's processes, in its own cluster. A worker of the config's first cluster leads: it gets their logs, and one memory image from each of the first 40. The command's folder gets a [stub](../../docs/searching.md#lazy-windows) that leads later commands there. It waits only 2 s for a worker, and so does not start one. |
| `state`, `trace`, and each command of `step` | One task, on the worker that has the window. It keeps the process and Delve for the next. A history's `trace` has each further process replayed in its own cluster. A window that holds its processes is asked where it is. |
| `events`, `find`, `why`, `races`, `export`, `history W` | One task, on a worker of the config's first cluster. It fetches the whole window, and keeps it. The output comes as it is made. |
| The same, on a window of 50,000 process-seconds or more | That task [fetches only what it reads](../reading-a-large-window.md), and deals a search's replays. |
| `rerun --symptom`, `explain` | Given a history's stub, one task on the worker that has its window, which [keeps the story](../../docs/rerun.md#one-story-at-a-time). The rerun's window is sent back. |

One worker of the config's first cluster **leads** a `replay` or a `check`: it reads the window's summaries, and deals the tasks. The command only lends keys and gets the answer.
A host's tasks go to one worker, which keeps their chunks. So run `check` and `replay` at the same time: they share the chunks, and each fills the other's waits.

A segment whose cached reads are gone has them [rebuilt](../rebuilding-reads.md), and runs together with only those senders that have none either. If no host has an epoch any more, one worker replays all of it.
A cluster with no worker has its tasks run by another's. With no worker at all, the command fetches the window and does the work itself.

A worker's folder on tmpfs counts against the same memory limit as what it keeps.

## When something fails

No failure changes an answer. The command or its leader holds the list of tasks, and any task may be run twice.

| If | Then |
|---|---|
| A worker dies, or its recorder does | Its tasks are dealt again at once. |
| A worker is silent for 2.5 s, or for 8 s if it has a task for every core | Its tasks are dealt again, and the first answer counts. A third attempt waits 4 s more, and each later one four times as long. |
| A leader's worker is silent | It is awaited for a tenth of the time that it has led. Another then carries on from the stored results. |
| A leader fails | Another worker leads, and then the command, if it has the memory to plan the window. |
| A task takes three times as long as its like, or shows no progress for a minute while its worker is idle, or for ten minutes | It is run on another worker too. |
| A worker's disk is full, or it lacks memory | The task is tried on each other worker, and last on the command's machine. |
| A worker is of another release or build | The command says so, and does not use it. |
| A replay diverges | That is repeated on another machine. If it is exact there, the replay goes on, and names the worker and the divergence. |
| A task fails by itself | It is tried on one more worker, and then on the command's machine. A mistake in the question ends with the second worker. |
| All of a cluster's workers are gone | Its tasks wait 3 s, and then go to another cluster's. With none anywhere they wait 15 s, and then run on the command's machine. |

## Stored results

A segment that workers have verified is not verified again, for any engineer or any window. Its output is stored too if `--logs` asked for it, and it packs to 256 kB or less. So a replay that was
interrupted carries on where it stopped. `check` does the same for the same window. Neither then shows that the recorders still have the data. `--local` takes nothing on trust.

Results are kept on the recorders, in `results/`, with one copy each. They take at most 8 GiB and a twentieth of a disk's free room, and last at most `keep_for`.
They hold no payloads but that output and the reads that were rebuilt, and are encrypted and authenticated under a key that comes from `data.identity` and the release. One that is lost or damaged is computed again, so the folder may be deleted.

## Where the time went

`replay --json` has `tasks`, and `check --json` has its `workers` and `slowest_tasks`:

| Field | Has |
|---|---|
| `segments`, `recalled_segments`, `regenerated_segments` | How many there were, had been verified before, and had their reads regenerated |
| `workers` | For each: its `tasks`, when its last one ended, and its seconds of fetching, computing, idling and wasted attempts. `here` is the leader's own process, or the command's. |
| `slowest_tasks` | The ten slowest, by their first checkpoint |
| `unrepeated_divergences` | Those that one worker found and another machine did not |

`cpu_seconds` is then what the workers used while they had the replay's tasks, their other work included.
