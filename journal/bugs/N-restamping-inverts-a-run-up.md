# N: restamping puts an effect before its cause in a run-up

State: fixed

**How it showed.** In a mild storm (seed 492840264), two windows had a line of the run-up stored before one that had led to it through a third process. No release had this.
**Cause.** The first event was raised. The third process's log began at a later checkpoint, so nothing passed the raise on.
**Fix.** The checkpoint at which a log begins, and a read of a write from before its writer's log, now rise with every event that has an earlier stamp.
**Test.** `TestARaisePassesThroughAProcessWhoseLogBeginsLater` in `internal/pairing`. Both windows were pulled again, and those events were in order.
**Cost.** If any stamp rises, `pull` decodes each log once more. Some events of a run-up rise further than they need. Reasoned.
**Checked.** By reading only: a cycle through the new edges drops one of them first, and none raises an event by over 5 s. A later storm showed that [dropping one is wrong](N-raise-dropped-in-a-run-up.md).
