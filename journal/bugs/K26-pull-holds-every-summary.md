# K26: pull holds every summary of its span in memory

State: fixed

**How it showed.** 11 GB for 20 minutes of the full fleet (`journal/scale.md`).
**Cause.** `seal.Judge`, `window.Plan` and the fetcher each took all of a span's summaries at once.
**Fix.** A pull judges five minutes at a time, joins the pages' states and closures, and keeps of each page only a `window.Digest`: what goes into the window's tables. While it waits, it reads again only the page that it waits for.
**Test.** `TestPullHoldsOnePageOfSummaries` and `TestAWindowThatIsPlannedByPagesIsTheSame` in `internal/store/catalog`
**Cost.** The window's own tables are still in memory, and grow with the span. Measured on 60,000 made-up runs with 10 to 40 peers each, the digest and the manifest take 36 to 40% of what the summaries do. So an hour of the full fleet should take about 15 GB (reasoned; not run at that size). The two epochs before each page are judged twice, and a refusal may list a long hole once for each page. Replays are unchanged: one is refused in advance by an estimate of its memory, and stopped with an error if it outgrows that.
**Checked.** Seven spans of a real fleet, with idle services, a kill and a paused agent, were pulled with pages from 0.3 s to an hour. Each span always had the same manifest; the longest replayed exactly with every size, and a hole in a middle page was refused. The saving is a constant factor, since the tables remain.
