# N: a store's traffic is misread where it crosses a checkpoint

State: fixed

**How it showed.** On a starved machine, a search for a number that PostgreSQL had returned in binary found 239 answers of 240. By reading: a Redis read could be named after the wrong command.
**Cause.** Each segment is decoded by itself. An answer whose statement was in the segment before has no column types. That this was the cause of the one miss is inferred; the test stages it.
With Redis, the surplus answer that shows a shift comes only later.
**Fix.** A search decodes the first traffic of each inherited connection again, with the earlier segment's decoder. `find` and `events` name a Redis read once its segment has ended.
A streaming export cannot wait for that, so it gives such a read no verb. If the earlier segment is not searched, the answer counts as binary data that was not covered.
**Test.** `TestASearchDecodesAnAnswerThatFollowsACheckpoint` in `internal/query/inspect`; `TestAReadIsRenamedOnceItsAnswerHasMoved` in `internal/query/protocols`.
