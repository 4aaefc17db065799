# N: a backup lacks later settings, and the WAL lacks clients that wrote nothing

State: open

**How it shows.** As confirmed verdicts that the same delay contradicts live, in an independent test.
- Two large values now overlap in a Redis with `maxmemory`. A snapshot has no settings. Nor has a copy of memcached, which stores an `append` that the real server's `-I` refuses.
- `lock_timeout` was set with `ALTER SYSTEM` after the base backup. That writes no WAL.
- An unrecorded client polls with `UPDATE ... WHERE v = 0`. Live it matched no row, so the WAL has nothing of it. With the recorded write delayed, it matches.

**What was done.** With no `only_recorded_clients`, advisory locks, `NOWAIT`, `SKIP LOCKED` and free-standing sequences are guesses, since the WAL shows none of them.

**Why it is open.** The first two need the server's configuration at the time of the incident, for which the scratch file has no field. The third ends if PostgreSQL needs `only_recorded_clients` too, which is one line in `doubtUnrecorded`.
But nearly every real database has some other client, and the WAL says exactly which tables those wrote. The declaration could then never be made truthfully, and no verdict earned. See [the decision](../premises.md).

**Test.** `TestKnownIssueRedisMayHaveALimitOnItsMemory` and `TestKnownIssueAClientThatTheWALDoesNotShowMayWrite`.
