# From rings to chunks

An agent may be killed at any instant, its spool may be lost, and so may the host folder. A service may be paused for an hour or write
nonsense in its ring. Through all of that a host's promises must be true, since a seal is made of them. These choices were made by
reasoning about crashes and then tested; none rests on a measurement.

## Where the collector keeps its place

A ring's `Tail` cannot be the place. Blocks are punched out before `Tail` moves, so a collector killed between the two would come back
to zeros. And an idle process has an empty ring, which does not say what its next event's number is, though a promise must.

| Keep it | Trouble |
|---|---|
| In the ring, by never freeing the last record | Still lost between punch and move. Holds up to 1 MB of a 2 MB ring. |
| In the spool | A lost spool then loses the place in rings that are perfectly good, and every process on the host with it. |
| **In the host folder** | None found. It lasts exactly as long as the rings that it describes. |

With a bookmark in the folder and the last summary in the spool, comparing the two tells which was lost. The next summary then says
`Lost`, which turns the sealer's wait into a hole with a cause.

## Say it twice, the same

The sink commits before the bookmark moves, so a kill between them repeats a summary's events. That is harmless only if they are the
same events. The one that the collector invents, the Exit of a process that died silently, is therefore stamped from the ring's floor
and not from the clock, and a dead process's floor is never raised again. Its time is up to one flush earlier than the death.

## Records wait in the ring

The first plan drained rings every 50 ms and flushed every 2 s. But space can be freed only once the sink has the records, so reading
early would hold them twice and free nothing. The collector only glances at each ring's head, and flushes early if one is a quarter full.

It copies records out with `pread`, though the ring was designed to be mapped twice over. A process can shorten its file under a mapping,
or change a record while it is being parsed. Only the header is mapped, and a fault there becomes a hole for that one process.

## A ring from another boot is not read

We meant to take what parses and call the rest a hole. But after a power cut any page may be zeros, a payload's included, and that
parses. At most one flush is given up, next to a hole that was there anyway.

## What testing found

`TestKilledAtAnyStep` plays processes that are born, pause between stamp and commit, checkpoint and die, while the collector is killed
and its sink fails. Then it checks every promise against what the processes really did. Its first run failed on 16 of 40 seeds. A large
backlog goes out in summaries that promise nothing. A process that exited in one of those was dropped, and so was missing from the promise
that covered its last events. Had that one summary been lost, the span would have sealed without it. A process is now reported until a
promise has covered its exit.

Then four bugs were planted. Two were caught: no change of turn with the floor, and raising a dead process's floor. Two were not. One
was the bug above, put back: chunks had since been allowed to grow, and the random test no longer made a backlog. The other was not raising the
host's floor, which matters only when the clock is set back. Each now has a test that fails without the fix.
