# N: the test of a rerun's database ended its window too soon

State: fixed

**How it showed.** `TestRerunGivesTheNextLifeTheDatabaseAsTheLastOneLeftIt` failed in CI, and then in 16 of 200 runs under load. The next life printed nothing.
**Cause.** The test was wrong. Its window ended 9 ms after the line that it looks for. In a kept rerun, the next life's syncs took 7 ms longer than live, and the window ended first. Nothing false was shown.
**Fix.** The next life stays up for a second, and for twice as long as both lives took until then. The test's checks are unchanged.
**Test.** The same.
**Cost.** None.
**Checked.** By a reader who did not write the change. The requests, the kill, the delay and the expected line are as before. The wait comes after the next life has printed that line, and the held request is still an hour late, so the test is as strict.
