# N: a read from a hole that ended before the horizon took back a seal

State: partly fixed

**How it showed.** Seed 3701627. `pull` refused two minutes that had been reported as sealed: `it read writes of ap-h3-p1 that its log denies`.
**Cause.** The writer had died in a hole, whose writes its agent cannot count, so a read may name a write beyond the exit. The summary with that hole was before the horizon, and a later one said only that the process had exited. That was taken as proof that there was no such write.
**Fix.** If the end of the writer's log is before the horizon, the earlier summaries are read before the read is judged.
**Tried.** Nothing yet for what remains. The search for earlier summaries has the usual limit of a run-up. So a read that comes more than a run-up after such a death is refused in a window whose horizon lies between the hole's summary and a later report of the exit, and is sealed in others. To try: a report of an exit says whether the log ended in a hole.
**Test.** `TestAReadBeyondAnExitAsksHowThatLogEnded` in `internal/seal`, and the seed in `TestTheFleetChanges`. For what remains, `TestKnownIssueAVeryLateReadFromAHoleDependsOnTheHorizon` in `internal/seal`
**Cost.** In that case more summaries are read (reasoned).
**Checked.** 63,360 made-up cases (how the log ended, which write was read, whether its payload was kept, the horizon) were judged with and without the fix, and compared with the verdict on all the evidence. The fix sealed nothing that should be refused, and added no request for earlier summaries beyond two run-ups. It showed what remains. Two other differences were there with and without the fix, and were not looked into: a kept read of a write that its log denies is sealed if the writer is wholly before the horizon, and some cases in which the writer never exits are broken from a late horizon and open on all the evidence.
