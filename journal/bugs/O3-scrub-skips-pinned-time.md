# O3: the archive is not repaired from pinned time

State: partly fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** A damaged object of pinned time stayed damaged, though the recorders had its chunks.

**Cause.** The scrub began at the horizon.

**Fix.** It goes backwards from each summary that the recorders hold to the one before, and so reaches pins and their run-ups.

**Test.** `TestPinnedTimeBeforeTheHorizonIsRepairedToo` in `internal/store/archive`.

**Cost.** One small listing a minute. Time that is neither kept nor pinned has only the bucket's copy, so nothing can repair it.

**Left.** Damage to such time is not even found until a pull fails, and a kept object that is deleted counts as copied until the scrub reaches it. A rule that deletes by age also takes binaries that younger, expired time needs. Only reading the whole archive could show these, which costs more each day, and would repair nothing. Keep versions in the bucket. See `TestKnownIssueAnOldObjectThatIsDeletedCountsAsCopied`.
