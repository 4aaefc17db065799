# page: the team's page needs a reload after the server restarts

State: fixed

**Found by** a test of the pages in Chromium.
**How it showed.** "The server cannot be reached" stayed for good.
**Cause.** The loop that awaits an answer ended at its first error.
**Fix.** It asks again each second while the server, or the proxy before it, says nothing of its own.
**Test.** `TestThePageOutlastsARestartOfTheServer`.
**Cost.** None.
