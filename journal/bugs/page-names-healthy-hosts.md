# page: the live recording names healthy hosts as awaited

State: fixed

**Found by** a test of the pages in Chromium.
**How it showed.** With one agent of `ap` paused, all three clusters were shown as open, and every host was named. `status` named the right one.
**Cause.** Every host and manifest is awaited for the last second or two. A span is a stretch of one state, so those reasons were joined to the pause's, for all its length.
**Fix.** The page parts the last six seconds from such a span, and gives the rest only the reasons that `status` has. `windows` still lists every host that the span awaits, which is true of its end.
**Test.** `TestOnlyTheHostThatIsBehindIsAwaited`. It is of the page's answer, and not in Chromium. On real nodes, `us` and `eu` were then sealed until 6 s ago, and only the paused host was named.
**Cost.** None.
