# K26: pull holds every summary of its span in memory

State: open

**How it showed.** 11 GB for 20 minutes of the full fleet (`journal/scale.md`).

**Cause.** `seal.Judge`, `window.Plan` and the fetcher each take all of a span's summaries at once.

**Tried.** Only the growth with the age of an outage is fixed (D10). Next: judge and plan ten minutes at a time, as `windows` does, and join the manifests. Until then, pull a long span as several windows.

**Test.** `TestKnownIssuePullHoldsEverySummaryOfItsSpan` in `internal/catalog`

**Cost.** None.
