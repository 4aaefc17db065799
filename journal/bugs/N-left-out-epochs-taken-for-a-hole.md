# A rerun took left-out epochs for a hole

State: fixed

**How it showed.** `TestLostAgent` and `TestLostCluster`, with `-long`: a rerun was refused as "too soon after a hole", though nothing was lost.

**Cause.** A process that is paused takes no checkpoint. A window then holds that old epoch's segments of its peers, for the bytes that it read, and not their next epochs. A rerun began every process in the oldest epoch, and so met a gap in those peers' logs.

**Fix.** Where whole epochs are left out and the window lists no hole, the process begins at its checkpoint after them. Its earlier segments are replayed only for the bytes that others read, as those of a process that is not rerun already were.

**Rejected.** Pulling the epochs between. One paused process would bring in the whole fleet's past, and windows that were already pulled would stay refused.

**Test.** `TestEpochsThatAWindowLeavesOutAreNoHole`, and `TestARerunBeginsWhileAProcessIsLongPaused` in `test/verdicts`, with `-large`.
