# QS8: a copy took UTC for an unknown time zone

State: fixed

**Found by** an independent test of the fixes to reruns and scratch copies.

**How it showed.** The server was in Asia/Tokyo, its base backup had no `postgresql.conf`, and no login was recorded. A delayed `at::date` was a day off, in a confirmed verdict.

**Cause.** The copy fell back to UTC, with no guess.

**Fix.** If the zone is not known, a new answer is a guess if its statement casts to a date or a time, or truncates, formats or takes apart an instant.

**Still open.** The same inside a view or a function, and a literal or parameter with no zone. The statement's words do not show those, and there was no time to ask the copy for its types.

**Test.** `TestACopyOfPostgresGivesTheRealAnswerOrAGuess`; for the rest, `TestKnownIssueATimeWithNoZoneIsAGuess`.

**Cost.** Those answers are guesses even if the server was in UTC.

**Later, by [making a guess of every premise](../premises.md).** With no zone, a new answer is a guess if its statement, or a view, function or trigger that it runs, names any column, type or function of time. The catalog gives the columns. Test: "a time with no zone" in `TestACopyOfPostgresGivesTheRealAnswerOrAGuess`.
