# Kept images, and a quick `state`

**The problem.** The first `state` after a history took 2.8 s on the production profile, and so did the second. The aims are 2 s, and 0.3 s near an earlier event. A scoped rerun spent 14 of its 63 s replaying the same run-up that the history had just replayed.

## Images

A history's replay passes through the story, so it stops there for an image.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When | 6.5 s before the story, for reruns, and just before each process's first hit | Every 3 s: twenty images of each segment cost more than its replay. |
| Whether | Only if the replay since the last image took 40 ms more than twice what an image costs, which is judged by the restore | Always: a quiet process replays faster than its image is read, and a heap of 500 MB takes a second to write. |
| What makes one sound | It gets its name once its segment has matched the next checkpoint. The file has checksums, and its header must name its process and event. | Keeping it at once: memory can be wrong for a while before any event shows that. |
| Its key | The process and the event's number, which are the same in every window of a recording | The window's hash: extensions and a rerun's copies could not share it. |
| Its form | The whole image, in s2: 1.3 to 1.5 MB for Larkspur | The difference from the checkpoint, which would have to be unpacked too |

`state` replays ahead of its event to learn a message's body, and now begins that at an image. So it knows nothing of earlier events' bytes, and starts again if it is sent back before the image.
A `state` that had to play for over 100 ms leaves an image too.

**A wrong guess.** I took the replay for most of `state`. With images it was 0.1 s of 1.75, and Delve's loading of a 42 MB binary was 1.05.

## Delve

These are single runs on a crowded machine.

| Loading the debugging information | s |
|---|---|
| As it was | 1.20 |
| With the collector off | 1.05 |
| From a copy whose sections are not compressed | 0.63 |

Delve inflates one section after another, and the largest twice. Reprise now inflates them all at once, in about 0.11 s, and gives Delve that copy.

Delve's target for a core file loads the binary anew for each core. `query/core` has a target of its own, whose memory and registers can be replaced.
So the loading begins while the process is still being restored, and a `step` session loads once and not for each `print`. A worker keeps all of that between commands.

## What is left

A `state` with no worker is a new process, and cannot go below Delve's 0.6 s. To meet 0.3 s there, it would need a daemon, or an index of the debugging information that Delve can map.
