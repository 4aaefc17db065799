# N: every recorded process draws the same random numbers

State: fixed

**How it showed.** `TestFindFollowsAMarkFromProcessToProcess` found one random mark in three processes. The fix for F11 caused it, and no release had it.

**Cause.** That fix made the runtime's `rand` answer from the calling goroutine's stream. The streams' key was drawn with `rand`, by a goroutine that already had a stream, under a key of zeros.

**Fix.** The key comes from the runtime's bootstrap generator, which the kernel seeds.

**Test.** `TestNoTwoRecordedProcessesDrawTheSameNumbers` in `internal/cli`

**Cost.** None.
