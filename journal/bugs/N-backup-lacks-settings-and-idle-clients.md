# N: a backup lacks later settings, and the WAL lacks clients that wrote nothing

State: partly fixed

**How it shows.** As confirmed verdicts that the same delay contradicts live, in an independent test.
- Two large values now overlap in a Redis with `maxmemory`. A snapshot has no settings. Nor has a copy of memcached, which stores an `append` that the real server's `-I` refuses.
- `lock_timeout` was set with `ALTER SYSTEM` after the base backup. That writes no WAL.
- An unrecorded client polls with `UPDATE ... WHERE v = 0`. Live it matched no row, so the WAL has nothing of it. With the recorded write delayed, it matches.

**What was done.** With no `only_recorded_clients`, advisory locks, `NOWAIT`, `SKIP LOCKED` and free-standing sequences are guesses, since the WAL shows none of them.

**Why it is open.** The first two need the server's configuration at the time of the incident, for which the scratch file has no field. The third ends if PostgreSQL needs `only_recorded_clients` too, which is one line in `doubtUnrecorded`.
But nearly every real database has some other client, and the WAL says exactly which tables those wrote. The declaration could then never be made truthfully, and no verdict earned. See [the decision](../premises.md).

**Test.** `TestKnownIssueRedisMayHaveALimitOnItsMemory` and `TestKnownIssueAClientThatTheWALDoesNotShowMayWrite`.

**Later.** The first is fixed, from the recording. A copy of Redis or memcached measures what it holds. Over 64 kB more than at any time in the rehearsal is a guess, and so is an item of over 1 kB, memcached's least limit, that is larger than any recorded one. The expected failure is now a case of `TestACopyOfRedisGivesTheRealAnswerOrAGuess`.

No rule over a backup ends the other two. Both worlds have the same window, the same base backup and the same WAL, byte for byte but for times. So a rule either gives no verdict from WAL alone, or is wrong in one of them. Such a verdict now states that condition, which `only_recorded_clients` removes.
A limit on connections to Redis is of the same kind. Nearly every delay makes a pool open one more, so it was left.

**Later still.** The second is fixed where it gives a false all-clear. A timeout shows as a failure, so `cured` and `absent` now need a control in which the copy times out; see [the decision](../premises.md#limits-that-nothing-shows). `settings` declares what the backup lacks.
The third is open. So is an isolation level that was set after the backup.

**Last.** A verdict that has this condition in one of the story's processes is no longer `confirmed`. Its headline reads `CURED ONLY IF ...`, since "cured, not confirmed" was read as cured, and `explain` still lists such a cause (`TestAPremiseAboutTheStorysOwnProcessLeavesAVerdictUnconfirmed`). A listed proxy's rate still has no control for `caused` or `persists`.
