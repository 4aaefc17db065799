# page: two summaries do not say that their window is partial

State: fixed

**Found by** a test of the pages in Chromium.
**How it showed.** The team's side list gave a history's summary with no caveat, though the alarm was missing from it. So did "No cause was found" in `ui`.
**Cause.** The caveat was left out of a history's context, since its own answer lists the gaps. The side list has the context and not the answer. The other view drew no banners.
**Fix.** Both now say so.
**Test.** `TestTheSideListSaysThatAHistoryIsPartial`, `TestNoCauseInAPartialWindowSaysThatItIsPartial`.
**Cost.** None.
