# D10: an old outage makes every reader load all summaries since

State: fixed

**How it showed.** A pull of one partial second read more with each second that passed.

**Cause.** The reader went on for as long as an absent host had stored anything later.

**Fix.** It stops at that host's first promise beyond the span. Of the summaries over 30 s beyond the span, it keeps only those of the hosts that it lacks.

**Test.** `TestAnOldOutageIsJudgedWithoutAllThatCameAfter` in `internal/store/catalog`

**Cost.** None. The time that it takes still grows with the length of the outage, though not with its age.

**Checked.** The case passes after the later changes to the roster. Reading the fix found nothing more.
