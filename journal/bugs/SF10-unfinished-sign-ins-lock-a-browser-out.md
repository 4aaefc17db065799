# SF10: unfinished sign-ins lock a browser out

State: fixed

**Found by** a test of the team's server.
**How it showed.** After about 40, nginx refused every request for its cookies.
**Cause.** Each attempt left a cookie for ten minutes.
**Fix.** A new attempt clears the oldest beyond 3,500 bytes.
**Test.** `TestUnfinishedSignInsDoNotFillABrowsersCookies` in `internal/team/server`.
**Cost.** A tab with about 16 newer ones must be opened again.
