# O3: the archive is not repaired from pinned time

State: fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** A damaged object of pinned time stayed damaged, though the recorders had its chunks.

**Cause.** The scrub began at the horizon.

**Fix.** It goes backwards from each summary that the recorders hold to the one before, and so reaches pins and their run-ups.

**Test.** `TestPinnedTimeBeforeTheHorizonIsRepairedToo` in `internal/store/archive`.

**Cost.** One small listing a minute. Time that is neither kept nor pinned has only the bucket's copy, so nothing can repair it.

**The second fix.** An object that was deleted after its mark counted as copied until the scrub reached it, and the recorders could delete their own copies first. Each recorder now reads an item back from the archive before it deletes it, and repairs it from its own disk ([deleting.md](../deleting.md)).
`TestWhatTheArchiveHasLostIsCopiedAgainBeforeItIsDeleted` in `internal/store/recorder` shows it.

The expected failure deleted an object *after* the recorders had given up its time. That destroys the only copy, as in [O1](O1-lost-pin-is-listed-as-held.md), and nothing can undo it. A pull that finds such a loss reports it ([O2](O2-lost-chunk-fails-a-partial-pull.md)).
