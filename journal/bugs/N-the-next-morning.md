# The next morning, every question replayed the whole fleet on one machine

State: fixed

**Found by** arithmetic on the third run at full size, and a fleet of 120 processes whose caches were emptied.
**How it showed.** A host at peak filled its cache in 2.7 of the 72 hours. After that, `history`, `state` and `rerun` each replayed the whole fleet again on one worker, and a history of a large fleet skipped the time.
**Cause.** A frame and its small one were evicted together. Nothing kept what a replay of an uncached epoch had regenerated. A history whose hosts could not search replayed on its leader.
**Fix.** What a replay needs is in files of its own, which may take three quarters of the cache. [An epoch that no cache has is replayed together once](../rebuilding-reads.md#an-epoch-that-no-cache-has), and its reads are stored. A history deals such time to all workers, an epoch at a time.
**Test.** `TestWhatAReplayNeedsOutlastsWhatOnlyASearchDoes`, `TestAnEpochThatNoCacheHasIsReplayedTogetherOnce`, `TestADealtReplayStoresTheReadsThatNoCacheHas`, `TestReadsThatWereStoredForAShorterWindowAreNotTakenForAll`, `TestStoredReadsThatAreGoneAreMadeAgain`.
**Cost.** A full cache can be searched on its host for about a third as long. The default of 8 GiB keeps a host at that peak for 10 hours, by estimate, and 72 take 64 GiB. The default was not raised, since a node whose disk fills evicts its pods. Each task asks for one more stored result for each segment.
