# K20: a host that was behind, and restarts before it reconnects, leaves a partial window out of order

State: fixed

**How it showed.** By reading, and then in the test below.

**Cause.** That the host's clock was in doubt was kept only in the host folder, so the next boot reported an ordinary loss.

**Fix.** Summaries say that the clock is unconfirmed, and the next boot reports its loss with the code of a clock that was behind, which no partial window may cross. The seal now decides by such codes, and not by the text of a cause. A ring still holds only text, which the collector classifies once.

**Test.** `TestARestartDoesNotSettleADoubtAboutTheClock` in `internal/host/collect`, `TestSummariesOfTheFirstReleaseAreStillRead` in `internal/format`

**Cost.** That time is broken, where it was partial.
