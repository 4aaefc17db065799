# N: a read from a hole that ended before the horizon took back a seal

State: fixed

**How it showed.** Seed 3701627. `pull` refused two minutes that had been reported as sealed: `it read writes of ap-h3-p1 that its log denies`.
**Cause.** The writer had died in a hole, whose writes its agent cannot count, so a read may name a write beyond the exit. The summary with that hole was before the horizon, and a later one said only that the process had exited. That was taken as proof that there was no such write. More generally, a sender was known or unknown according to the horizon. So a kept read of a write that its log denies was sealed only if the writer was wholly before the horizon, a very late read after any host had left was partial only then, and a read from a host that had long been silent was broken from one horizon and open from another.
**Fix.** If the end of the writer's log is before the horizon, the earlier summaries are read before the read is judged, however far back they are. A sender is known if it was reported within a fixed time before the read, and an unknown one is searched for that far back: a run-up if a replay needs the write; otherwise a quarter of a run-up, or two once a host has been removed. A sender that was last reported before that is unknown from every horizon.
**Test.** `TestAReadBeyondAnExitAsksHowThatLogEnded`, `TestAVeryLateReadFromAHoleIsSealed`, `TestTheVerdictOnALateReadDoesNotDependOnTheHorizon` and `TestNoVerdictInAStormDependsOnTheHorizon` in `internal/seal`, and the seed in `TestTheFleetChanges`
**Cost.** Reasoned. A kept read from a sender that no summary names makes a verdict read 4 minutes of earlier summaries, or 30 where it read 15 if a host has been removed, and is sealed about a second later. A kept read is not checked against a log that ended longer ago than that; it replays exactly either way. Once a host has been removed, a read over 30 minutes after its sender's death is partial in every window, where a long one could seal it.
**Checked.** 63,360 made-up cases were judged with and without the first fix, which showed the other differences. After the second, each instant of 2,500 random storms with long-delayed messages was judged from 12 horizons, and compared with the verdict on all the evidence. That showed [two more](N-a-backlog-makes-a-verdict-depend-on-the-horizon.md). What is left is that time can be open from one horizon and already broken from another.
