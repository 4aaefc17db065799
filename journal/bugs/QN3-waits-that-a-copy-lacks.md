# QN3, QN8, QN9: a copy lacked waits that the real store has

State: fixed

**Found by** an independent test of scratch copies, and for the slow write a review of the journal.

**How it showed.** As confirmed verdicts that the same delay contradicts live. A rival got an advisory lock that a connection had held since before the window. A read skipped PgBouncer's queue. A slow query ended as soon as its lock was freed. A slow `UPDATE` in a transaction took all its locks at its start.

**Cause.** No backup holds locks or a pooler, and a copy runs a statement in one instant. Its answers were believed all the same.

**Fix.** See `contention.go`.
- A connection that is older than the log may hold advisory locks, and row locks if it makes no statement. A request that now comes before its close is a guess, and so is a claim of a session's lock that the recording never makes. A moved close also explains another answer, which had been blamed on the backup.
- A pooler shows in its random numbers for backends. A moved request is a guess if it needs more transactions at once than the recording shows it to serve.
- A statement's time follows its wait for a lock. For a slow write, which may have worked before it waited, that is a guess. So is a write in the middle of a slow one.

**Test.** `TestACopyOfPostgresGivesTheRealAnswerOrAGuess`.

**Cost.** Behind a pooler in a quiet fleet, a race that makes two transactions overlap for the first time is inconclusive.
