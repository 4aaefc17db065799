# SL9: `open` replaces the only copy of a window

State: fixed

**Found by** reading the code, and then a fleet with flipped bits.

**How it showed.** Some chunks of a pulled window had no copy left. With two recorders down, `open` or `pull` into its folder replaced it, with exit 0. By reading, `open` also replaced an opened window whose cache was the only copy of expired time.

**Cause.** `noteDestroyed` ignored a chunk that fewer than a quorum listed, however few had answered, and `look` took a failed listing for an empty one. An opened window was never taken for a copy.

**Fix.** A window is replaced only if a quorum of every group answers, its time has not expired, and no recorder at all lists a chunk that it needs. An opened window counts once its cache holds segments, and a lazy window covers no pulled one.

**Test.** `TestTimeWhoseChunksAreGoneIsListedAsLost` in `internal/store/catalog`, and `TestAnOpenedWindowThatHasFetchedExpiredTimeIsNotReplaced`.

**Cost.** While a group has no quorum, a pull of other time needs another folder. [TH4](TH4-repeated-history-destroys-the-only-copy.md) has since replaced the word of the recorders by a reading.
