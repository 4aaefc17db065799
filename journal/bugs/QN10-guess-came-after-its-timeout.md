# QN10: a guess was dated after the timeout that it caused, and an older session's end was none

State: fixed

**Who found it.** An independent test that compared reruns with the same delays applied live.
**How it showed.** With no scratch copy, an `UPDATE` that was delayed until its lock was free still timed out: `persists`. And a leader that resigned late, by ending its session, still let a rival take its advisory lock (QN3): `absent`.
**Cause.** The guess was dated at the reading of the answer, which can follow the client's timeout and the symptom. The end of a session was a write only if the log showed it taking a lock.
**Fix.** If an answer took 20 ms or more, its guess dates from the request. The end of a session from before the log is a write if it has moved, or if the session was idle throughout.
**Test.** `TestTheWaitForADoubtfulAnswerIsPartOfTheGuess` and `TestTheEndOfASessionFromBeforeTheLogMayFreeALock` in `internal/rerun/stores`
**Cost.** Some guesses are earlier.
