# N: a scratch copy made from a dump, or of Redis, misses a change that no recorded answer shows

State: fixed

**How it showed.** As a false `persists`. A key of Redis is read once in the window, and expires a second later, by a time to live that was set before the window. A rerun that delays the read by two seconds still finds the value. So it is with a row or a key that an unrecorded program writes, and with a dump that is older than the window.
**Cause.** Only PostgreSQL's WAL lists every write. Otherwise the recorded answers are the only check of a copy.
**Fix.** With no snapshot, a key from before the window is a guess after its last recorded use, if the recording only reads it, or sets an expiry on a key that begins with the same word.
**Tried.** On paper: trusting a subject only up to its last recorded read. The delayed request of a cure nearly always comes after that, so no cure would get a verdict.
Built and run: doubting every older key after its last use. A plain race of `GET` and `SET` on an existing key then had no verdict, and unrecorded writes were still missed, so it was not kept.
A dump also lacks `postgresql.conf`, and some lack `ALTER DATABASE SET`. With a `lock_timeout` on the database `postgres`, `pg_dumpall` gave a false `absent`, and `pg_dumpall -c` the right verdict. Doubting every new wait for a lock would leave a dump no race that locks decide; that was not built.
**What is left.** Unrecorded writes, and the expiry of a key that is updated in place with no such sign. The verdict states the premise. A base backup with its WAL ends it for PostgreSQL, and a snapshot gives Redis's expiries. Redis's append-only file could serve as its WAL.
**Test.** `TestAKeyFromBeforeTheWindowMayExpireAfterItsLastUse` and `TestKnownIssueACounterFromBeforeTheWindowMayExpire` in `internal/rerun/scratch/redis`, and `TestKnownIssueADumpLacksTheServersTimeouts`

**Later, by [making a guess of every premise](../premises.md).** With a dump or with Redis, a moved or new answer is a guess unless the file says `only_recorded_clients`. With no snapshot every older key may expire after its last use. With no settings a new wait for a lock, a longer idle transaction and an overlap of transactions are guesses. [What no backup holds](N-backup-lacks-settings-and-idle-clients.md) is left. Tests: `TestAVerdictHoldsWhateverAStoreHides`, `TestADumpHasNoSettingsAndShowsNoOtherClient` and `TestAKeyFromBeforeTheWindowMayExpireAfterItsLastUse`.
