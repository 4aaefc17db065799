# T7: `check` counts no tags in a short window that has them

State: fixed

**How it showed.** `TestEachFaultTakesEffectAndReplays/disk` failed once in 350 runs, with "the window holds no tagged traffic".

**Cause.** A pull credited a summary's whole count of tag bytes to its last run, which a window that ends before a checkpoint leaves out.

**Fix.** The count is shared among the summary's runs.

**Test.** `TestTagsAreCountedInAWindowThatEndsBeforeACheckpointInTheirSummary` in `internal/window`

**After.** At 0f9ad99 the test that showed it passed 60 runs of 60, beside a full run of CI.

**Cost.** The count is an estimate at a window's edges.
