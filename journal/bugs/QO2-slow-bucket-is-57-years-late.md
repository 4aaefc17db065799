# QO2: a slow bucket is 57 years late

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** With a sound bucket that took 0.6 s a request, `reprise_archive_lag_seconds` was 1.8e9, its alert fired, and `status` called the archive unreadable.

**Cause.** `status` waited only 1 s for the archive, and the monitor took an unread archive to be copied through 1970.

**Fix.** Both wait 4 s. While an archive is unread or empty, its lag counts from what the monitor last read, or from its first look.

**Test.** `TestAnArchiveThatCannotBeReadIsLateOnlySinceItWasLastRead` in `internal/monitor`.

**Cost.** `status` takes 3 s longer while a bucket hangs. The alert fires 15 minutes after a bucket fails, and not 5.
