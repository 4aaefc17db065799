# A6: a random pick inside MULTI was no guess

State: fixed

**How it showed.** `MULTI`, `SPOP`, `EXEC` was delayed past the `SADD` of four members. Live the symptom came in 1 to 4 runs of 20. The verdict was `absent`, confirmed.
**Cause.** The check skipped queued commands, and then looked only at the word `EXEC`. It also excused any empty answer, and any that the recording had for the same bytes, which proves nothing of a script or of another set.
**Fix.** The decoder marks a command that picks, and `EXEC` takes the marks of its queue. A script picks unless every command that it calls is written out and none picks. What a recorded script wrote after a pick is in doubt too.
The order of a set's members, and the server's own state, count as picks. On PostgreSQL so do `random()`, `TABLESAMPLE` and the statistics views, also inside a view or a function. A pipeline's commands were always judged one by one.
**Test.** Six cases of `TestACopyOfRedisGivesTheRealAnswerOrAGuess`, and "a random row" in `TestACopyOfPostgresGivesTheRealAnswerOrAGuess`.
