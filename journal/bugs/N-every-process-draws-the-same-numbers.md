# N: every recorded process draws the same random numbers

State: fixed

**How it showed.** `TestFindFollowsAMarkFromProcessToProcess` found one random mark in three processes. The fix for F11 caused it, and no release had it.

**Cause.** That fix made the runtime's `rand` answer from the calling goroutine's stream. The streams' key was drawn with `rand`, by a goroutine that already had a stream, under a key of zeros.

**Fix.** The key comes from the runtime's bootstrap generator, which the kernel seeds.

**Test.** `TestNoTwoRecordedProcessesDrawTheSameNumbers` in `internal/cli`

**Cost.** None.

**Checked.** About 9,400 draws from each of seven sources, from timers, finalizers, requests, children and a process on all cores, held no duplicate. By reading, two requests in a rerun of a rerun can share a stream if their event numbers coincide.
