# TL3: a rerun lost what a socket that blocks had sent

State: fixed

**Found by** a test of what runs inside a service.
**How it showed.** A sender made each connection blocking before its first write. Once a rerun's change reached the receiver, that got each connection and none of its bytes, with no guess, and the rerun looked cured. A change after such a write failed with "this is a bug in Reprise".
**Cause.** A worker makes such a write, so it has no tag, and is logged as a plain call. A rerun already stopped a stream where its tags end, but only if they had begun. And the reader, which had not heard of the end, logged its read as one whose tag was lost, which a rerun takes from the sender's writes.
**Fix.** A blocking write ends a stream's tags even if it is the first, and the reads after it come from the log while both ends follow theirs (`baseline/ended.go`). A receiver that has left its log stops at those bytes, with a listed guess. A sender that has left its log sends them like any others.
**Test.** `TestAStreamWhoseFirstWriteBlocksHasNoTagsToCarry` in `internal/rerun/baseline`
**Cost.** A change that reaches only the receiver is `inconclusive`.
