# A history on workers

**The problem.** A history fetched hundreds of megabytes to the engineer's machine and replayed them there: 88 to 148 s on 8 cores for a request that fans out to 100 processes. The client should get only answers, and the same ones as with `--local`.

## One task, or one for each segment

| Option | For | Against |
|---|---|---|
| A task for each segment, in its own cluster | Images and frames cross no long link, which saves about 2.5 s of 10. All workers' cores serve one history. | Links, stamps and `order_uncertain` come from all the story's logs together, and those hold the payloads that passed NAT or a proxy. So one machine needs the logs in any case, with each segment's notes and the binary's types. The search would run on stamps that are not yet corrected, and so be a second search to keep equal to `find`. |
| **The whole history on one worker** | It is the same code, so the answers are equal by construction, and a later `state` finds everything in one place. | The story's data comes to the engineer's own cluster. One history has one worker's cores. |

I chose the second. A story of 100 processes is about 160 s of CPU, or 3 s on a worker of 64 cores, so I expected more workers to gain little. With workers of 8 cores, [that was wrong](history-speed.md#on-real-machines). A history is now [a task for each process](history-in-tasks.md).

## The stub

The command's folder must serve `state`, `trace` and `rerun`, with or without that worker. It gets the plan, the list of the segments that were fetched, and a random name that chooses the worker.

Giving it only the plan would be simpler. But each window corrects its stamps from the logs that it holds, so a `trace` that fetched its own segments would differ from the history by some milliseconds.
With the list, any machine writes the same window again, as an extension. The worker keeps its own window in just that place, so it cannot tell a first use from a later one.

- **The answer is not streamed.** A task may run twice, and the second attempt may search up to a later time. The hits that are shown early are notes, which may repeat.
- **A history does not wait for a worker to start.** It waits 2 s for one that is running, and reads the manifests meanwhile, so a fleet with no workers loses nothing.
- **A `step` session has no state but its event.** Each command is a task, so a worker can die between two of them.

**A mistake.** The question was an embedded, unexported struct, which gob leaves out with no error. The worker was asked about 1970.

`TestAHistoryOnWorkersIsTheLocalOneAndOutlivesThem` compares the answers on the worker, after its death, and with `--local`.

## What is left

`find` is one task too, and fetches its whole window, so it does not reach 20 minutes at full size. The hosts' scan could choose its segments, as it does a history's, but its `order_uncertain` needs every log.
