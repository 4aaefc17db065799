# N: a read from a hole that ended before the horizon took back a seal

State: fixed

**How it showed.** Seed 3701627. `pull` refused two minutes that had been reported as sealed: `it read writes of ap-h3-p1 that its log denies`.
**Cause.** The writer had died in a hole, whose writes its agent cannot count, so a read may name a write beyond the exit. The summary with that hole was before the horizon, and a later one said only that the process had exited. That was taken as proof that there was no such write.
**Fix.** If the end of the writer's log is before the horizon, the earlier summaries are read before the read is judged.
**Test.** `TestAReadBeyondAnExitAsksHowThatLogEnded` in `internal/seal`, and the seed in `TestTheFleetChanges`
**Cost.** In that case more summaries are read (reasoned).
