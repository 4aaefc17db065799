# A `history` that was the first to meet a lost chunk failed

State: fixed

**Found by** a test of the fixes for lost time.
**How it showed.** It exited 1 with "a sealed chunk has no copy left". The next one listed the gap.
**Cause.** Only a pull judged its time again without the chunks that it had found destroyed.
**Fix.** `Catalog.DespiteLosses` does that for a history too.
**Test.** `TestASearchThatIsTheFirstToFindAChunkGoneListsAGap`.
**Cost.** That history searches twice.
