# N: a fix that kept the incident's timeout had no verdict

State: fixed

**Found by** a test of `rerun --binary` on a timeout and a retry.
**How it showed.** A build that numbered its attempts, and so no longer booked twice, always got "A request did not finish".
**Cause.** The attempt that timed out was excused only by a recorded or a later one with the same words, from the same process.
**Fix.** With a new build it is excused if the recorded story gave up on that method too, every attempt reached a server, and no more are left unanswered there than in the recording.
**Test.** `TestAFixMayKeepTheIncidentsTimeoutAndChangeItsWords`. Five fixes of one such incident are all `cured`: a random key, a numbered attempt, no retry, a question before the retry, and a ledger that remembers.
**Cost.** None.
