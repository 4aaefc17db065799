# SL5: lost time is called sealed again while two recorders are down

State: fixed

**Found by** reading the code, and then a fleet with flipped bits.

**How it showed.** With two of three recorders down, `windows` called sealed the time that it had called lost, though the third still listed the chunks.

**Cause.** `noteDestroyed` ignored a chunk that fewer than a quorum listed, however few had answered, and `look` took a failed listing for an empty one.

**Fix.** A chunk is lost if a quorum lists it, or all that answered. A group whose lost chunks or retention cannot be read counts as unreadable. That showed that retention was never read while two recorders were silent: its first call used up the deadline. Readers now make both calls at once.

**Test.** `TestTimeWhoseChunksAreGoneIsListedAsLost` and `TestAListingThatFailsIsNotAnEmptyOne` in `internal/store/catalog`.

**Cost.** None.
