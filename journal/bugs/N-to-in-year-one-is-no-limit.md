# N: `--to 0001-01-01T00:00:00Z` is taken for no limit

State: fixed

**How it showed.** `events` listed the whole window, and exited 0.
**Cause.** That instant is Go's zero time, which stood for a flag that was not given.
**Fix.** `find`, `events` and `export` ask whether the flag was given, and so exit 2.
**Test.** `TestAQuestionThatTheWindowCannotAnswerIsBadUsage` in `internal/cli`
**Cost.** None.
