# N: a seal that took long to judge is never read

State: fixed

**How it showed.** Found by reading, once a recorder sealed a large fleet's present at every cut.
**Cause.** A seal was listed under the time at which its judging began, and readers take the last eight. So `windows` could have gone on calling older time open.
**Fix.** It is listed under the time at which it is stored.
**Test.** `TestASealThatTookLongToJudgeIsNotBuried` in `internal/store/catalog`
