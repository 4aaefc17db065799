# Z5, Z4, H19, H7, V9 to V11: a scratch copy invented answers

State: fixed

**Who found it.** An independent test that compared reruns with the same changes applied live.
**How it showed.** A copy gave out a used id, gave 35 for a `nextval` of 4, let a blocked read hear an entry that was not yet sent, and never ended an idle transaction.
**Cause.** A pinned sequence was put back by a value that is NULL after `setval(..., false)`. A name in quotes was no subject, and a mismatch with no subject was excused. The order of writes was judged only as a wait began. An idle backend was never shown the clock.
**Fix.** A sequence is put back from its own row, and is a subject. A mismatch is excused only for a listed question about the server, or if it has not moved, and another answer where nothing has moved is a guess. A recorded answer that stands in is checked again when it is read; checking when the copy answers was rejected, since a copy that lacks a consumer group does not wait at all. Idle sessions have alarms. Row security in a dump, and a script's undeclared keys with no snapshot, are doubts, and a later timeline is an error.
**Test.** `rehearsal_test.go` and `postgres/session_test.go` in `internal/rerun/scratch`. The timeline has none.
**Cost.** A signal for each 0.1 to 0.5 s that a transaction idles. A dump's locale was [fixed later](QN4-copy-invents-an-id.md).
