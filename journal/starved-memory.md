# A starved service's memory

## The problem

Larkspur's `pricing` was killed at its 96 MiB in three runs of the Kubernetes test, each on a crowded machine. [A first look](test-queue.md#a-starved-services-memory) found up to three times the stock build's memory, and no cause.

## The instrument

`pricing` ran among eleven stock services, with `GOMAXPROCS=2` and `outgrow_after` 0. It was stopped by a signal, and let run until it had used 5 ms of CPU, five times a second, under 30 arrivals a second. Counting CPU time, and not the time between signals, gives both builds about the same.
A copy of it printed `runtime/metrics` every 5 s, and wrote a heap profile at the end. The machine was shared, at a load of 200 to 400, so single runs vary widely.

## What it showed

- **Stock Go collapses too,** once retries exceed what it can serve: to 104 MB in one run. The recorded build reaches that point at a lower load, since it does about half as much with the same CPU here. With 10 ms in every 200, stock Go stayed at 12 MB, and the recorded build went to 49.
- **Once collapsed, they hold different things.** Stock Go had 1,000 to 2,200 goroutines and a live heap that rose and fell. The recorded build had 300, and a live heap that stayed at 18 to 20 MB.
- **The profile was of calls that had ended.** A third was requests that had been marshalled and not sent. Most of the rest was streams and headers. All of that waits in gRPC's control buffer, which has no bound, for the connection's one writer.

So the cause was [the scheduler](gc-tail.md#two-lanes). Stock Go lets that writer run for 10 ms, which empties its queue. Here its turn was 0.3 ms, and since it never blocked it went to the back lane, which has one slice in eight.
The collector's marker shares that lane, and all that is allocated while it marks counts as live, which raises the next goal.

## Options

Anonymous memory in MB over 70 or 80 s: the peak, and at the end. Each pair is one run.

| Build | Runs |
|---|---|
| Stock Go | 62, 38; 55, 40; 46, 46 |
| As it was | 47, 47; 44, 24; 60, 50; 69, 69 |
| With no checkpoints | 40, 27 |
| A write to a socket returns a goroutine to the front lane | 55, 55 |
| No back lane for goroutines | 68, 68 |
| Under a backlog, a writer stays in front, with turns of 10 ms | 33, 19; 49, 20; 58, 58 |
| That, and no collection before a checkpoint | 43, 18 |
| Under a backlog, the marker has one slice in three | 65, 65; 68, 53 |
| **Long turns, and the marker's share** | 32, 17; 33, 18; and as committed 32, 19; 57, 28; 59, 28 |

The first guess was that the back lane alone was to blame. It is not: one slice for each round of a long queue is as little. Neither of the two changes is enough by itself.
At 2 ms in every 500 and 10 arrivals a second, stock Go peaked at 20 MB, the old build at 20 and rising, and the new one at 17, from which it fell to 10.

## The rule

A backlog is 32 goroutines waiting. A writer is a goroutine that has written to a socket, and since then has neither read one nor used 64 slices. So a handler that computes keeps its short turns, and a goroutine that only computes stays in the back lane. With a shorter queue nothing has changed.

Other writers that were preempted do not count towards a writer's backlog. At first they did, so 40 workers that each sent a metric after 4 ms of computing all had long turns, and a request beside them took 300 ms where it had taken 1. It now takes 3 to 5, and `pricing` gave 36, 15; 27, 17; 44, 18.

## What is left

- The first surge is as high as stock Go's: a connection's reader starts a goroutine for each request that the kernel holds. Holding readers back would lower it, but the length of that queue is how [a flood](outgrowing.md) is noticed. It was not tried.
- Recording still takes more CPU, so a service that is short of it collapses sooner. That is a [known issue](bugs/N-recording-overloads-a-busy-fleet.md).
- A consumer of an unbounded queue that writes to no socket still has the back lane's share.
- The kill itself, in Kubernetes, was not reproduced.
