# A host that is far from the fleet's time

## The problem

A reader follows a tag that is up to 5 s ahead. For one beyond that it makes a hole until the tag's time, but for 30 s at most, since the tag may be
forged ([hardening.md](hardening.md)). If the tag was honest and further out, its effects outlasted the hole, and were sealed before their cause.

We had thought of it as a host that is ahead. A host that is *behind*, as after its machine was suspended, does the same to what it reads. An outside test showed both with real processes, 50 s out.

## Options

| Option | Against |
|---|---|
| The hole lasts until the tag's time, if its sender is real | A clock that jumped a year stops sealing for a year. And a verdict reads only nearby summaries, so it sees the read or the write, and not both. |
| Recorders refuse a promise that comes early | It is accepted later, and is just as false. |
| Manifests remember whose promises came early | A host that is cut off while it is ahead is never seen to be. |
| A service's clock stops at a lease from the recorders | Every absence of an agent would stop it too. |
| **Each host answers for its own clock, before it hands anything over** | It trusts a cluster's recorders to have the time. |

None but the last was built.

## What a host does

| Its clock | Its agent |
|---|---|
| Is over 10 s beyond the last flush | Collects nothing until a recorder has told that time. It cannot tell a jump from having been away, and need not. |
| Is over 5 s ahead of a majority of its recorders | Steps back. Before, it slewed, and a minute took 17 hours. |
| Has stepped back by over 10 s | Gives up all that is in its rings and its spool, since nothing says when the error began. Each process makes a hole, lets its own stamps fall, and takes a checkpoint. |
| May be behind, since a tag came from the far future | Promises only as far as the recorders have told, and goes on emptying the rings. If it then leaps, the time between is a hole. |

So a write that is stamped far ahead is in no window, and the time at which it really happened is refused, with the host's name. Sealing resumes however far the clock jumped.

The price is a double fault. An agent that was away for over 10 s, and then can reach no recorder at all, leaves records in their rings, unless [those show that the clock ran on](bugs/O64-host-that-boots-while-cut-off.md).
And if all of a cluster's recorders were suspended while its hosts ran on, it was the hosts that stepped back, and lost that time ([O4](bugs/O4-suspended-recorders.md)).

## What else it showed

| Bug | Found by | Kept as |
|---|---|---|
| A checkpoint that was being copied when the tag came ended the hole at once: after 34 ms of 600 | reading | `TestACheckpointUnderWayCutsNoHoleShort` |
| So did the reader's death, though its writes lived on | reading | `TestAFarTagsHoleOutlastsItsReader` |
| A later window's *run-up* reached into the refused time, and held effects before their causes. Every segment that ran then is now spoiled, which costs up to an epoch more | simulation | a planted bug |
| One recorder whose clock jumped a year moved the horizon as far, and its cluster gave up every window | reading | `TestARecorderWhoseClockJumpsDeletesNothingEarly` |

## How it was tested

`TestAHostGoesAstray` has a host's monotonic clock jump, by 38 s to 10,000 hours, or run five times as fast, or stand still. It is mostly cut off from its recorders, and half the seeds add the usual mild faults.
The old check of order saw nothing, since it looked only at a read and its write, and that read is in the hole. Each event now carries the latest stamp in its whole causal past, holes included.
400 seeds passed. Six parts of the fix were taken out in turn, and each was caught within 21 seeds.

Our first rule for the spool was to drop it while its latest promise was in the future. A spool that had filled stopped promising, the fleet's time passed its last promise, and it was
shipped (one seed in 100). The step back itself now marks what is distrusted.

## What was added later

| Rule | Bug |
|---|---|
| A recorder steps to a majority that is far from it, and a time that is stored needs a quorum | [D8](bugs/D8-one-recorders-clock-stops-sealing.md), [A3](bugs/A3-cluster-ahead-never-recovers.md) |
| Time in which two clusters disagreed is a hole, and a cut-off cluster guesses at most 2 minutes | [S3](bugs/S3-clusters-that-disagree.md) |
| A reader names the write that it did not follow, and no window holds the sender's events up to it | [S8](bugs/S8-spool-of-a-clock-that-was-ahead.md) |
| A doubt about the clock outlasts a restart | [K20](bugs/K20-restart-before-the-clock-is-confirmed.md) |

Stamps that are not times at all (a cut number and a counter) would let every reader follow every tag. That was not built: epochs, checkpoints, faults, retention and
every time that a command takes or prints depend on stamps being times.
