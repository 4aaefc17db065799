# N: after the whole fleet was down for hours, `windows` takes minutes

State: fixed

**How it showed.** A fleet was stopped for three hours, and started again. `windows` had not answered after five minutes, and was killed.
**Cause.** Broken time is judged afresh by every reader, ten minutes at a time. Each page read out to the summaries on either side of the outage, in up to 512 listings of empty time at each widening.
**Fix.** A listing that finds nothing asks where the last summary before it is, and skips to there. A page that holds no summary is doubled until it would.
**Test.** `TestALongOutageOfTheWholeFleetIsJudgedInFewCalls` in `internal/store/catalog`: 2,358 calls for six hours, where there were 111,574. `TestKnownFaultExpiredDataIsDeleted` in `test/promises`
**Cost.** One more call to each cluster for each page of unsealed time but the last (reasoned). That fleet's `windows` took 15 s, over links of 80 ms on a crowded machine (measured).
