# SL6: history hides its limit of 500

State: fixed

**Found by** a test of what reading the code had suggested.

**How it showed.** An id was in 300 requests. `history` listed the calls of only the first, and said that all was searched. Only its JSON had a count.

**Cause.** A story traces its first 500 hits, and nothing printed what that left out.

**Fix.** The story adds a line to the history's `unfinished`, with the count and the first such event. The text, the JSON, a report and the page all show that. The limit stays, since each trace may fetch and replay more processes.

**Test.** `TestAStorySaysWhichHitsTheLimitLeftUntraced` in `internal/query/trace`.

**Cost.** None.
