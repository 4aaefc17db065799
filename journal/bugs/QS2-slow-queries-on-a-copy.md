# QS2, QS3, QS4, QS5, QS7: a copy took a slow query's time for granted

State: fixed

**Found by** an independent test of the fixes to reruns and scratch copies.

**How it showed.** As confirmed verdicts that the same delay contradicts live.
- QS2: a slow query kept a stall that it had moved out of.
- QS3, QS7: a query kept its time on a table that was now emptied, or filled.
- QS4: its work after a wait for a lock escaped `statement_timeout`.
- QS5: a slow read did not hold up `LOCK TABLE`.

**Cause.** A copy runs a statement in one instant, and gives it its recorded time. A change that came with [QN3](QN3-waits-that-a-copy-lacks.md) took a query for slow by itself if its work on the copy was a quarter of that time. That removed the guess that had covered QS2 to QS4.

**Fix.** That change is undone. These are guesses too: a request whose work on the copy doubles or halves after other writes, by over 0.1 s; a wait and work that together reach the session's `statement_timeout`; and a request for a whole table during a slow read of it.

**Still open.** A smaller change in a query's work is missed. No lower threshold was tried, since the copy's processor time also holds its cold caches and the machine's noise.

**Test.** `TestACopyOfPostgresGivesTheRealAnswerOrAGuess`. Its case of a query that is slow itself demanded QS2's answer, and now demands a guess. For the rest, `TestKnownIssueALittleMoreWorkIsAGuess`.

**Cost.** Moving a slow query is inconclusive, unless the recording shows it as slow at another time.

**Later, by [making a guess of every premise](../premises.md).** After other writes, any query that takes the copy 50 ms of work, in the rehearsal or the rerun, is a guess, whatever the ratio: `TestALittleMoreWorkIsAGuess`. Below that the copy's cold caches hide the difference. Open: `TestKnownIssueAFewMillisecondsMoreWorkAreAGuess`.

**Below 50 ms, a control decides.** If a request's work on the copy differs from the rehearsal's by over 2 ms, the alternative run gives it that much more time, or less, and must agree. Cold caches then cost one more run, where a guess would have cost the verdict.
The expected failure is now `TestAFewMillisecondsOfOtherWorkAreLeftToAControl`. The control tries the two ends, and no time between them.
