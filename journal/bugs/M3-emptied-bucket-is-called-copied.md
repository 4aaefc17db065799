# M3: an emptied bucket is called copied

State: fixed

**Found by** an independent test of the archive.

**How it showed.** The bucket was emptied while the recorders ran. `status` soon said that all was copied, with no gaps. Once the cluster was lost, `pull` failed for want of chunks.

**Cause.** The copier remembered which pack held each chunk, and that memory outlived the packs. Reading the code showed a second way: each mark repeats what the last one vouched for, so a bucket that is emptied or rolled back during a turn got a mark that claimed everything.

**Fix.** A series of marks begins with a witness object. Every reader, retention included, takes a mark to vouch for nothing unless its witness and the preceding mark exist. The copier also checks in each turn that its last pack, index and summaries do. If any is missing it forgets its packs, starts a new series, and copies everything again. Expired time that is no longer in the bucket becomes a gap.
A mark also lists the time that a machine's promises skip, which recorders that were all emptied or restored had lost. `status` shows it among the gaps.

**Rejected.** Clearing the memory when the mark's turn goes back misses a loss during a turn, and a standby recorder that never sees the turn go back. Using the first mark as the witness misses a recursive delete, which removes marks before packs; the witness's key sorts last.
A single old object that is deleted is still found only by the scrub.
The first version of this fix also made a gap of the oldest minute that was left, though it was whole. A second independent test found that.

**Test.** `TestWhatTheBucketLosesIsCopiedAgainBeforeItIsVouchedFor`, `TestExpiredTimeThatTheBucketLosesIsAGap` and `TestAMarkListsTheTimeThatAMachinesPromisesSkip` in `internal/store/archive`.

**Cost.** One more listing for each reading of the mark, made at the same time as the first, and three one-byte reads a turn. Marks have three new fields, which 0.6 ignores. A mark of 0.6 is taken on trust, and the next begins a series.

**The oldest minute.** Its first objects may be gone while its last are left, and all of it was then called copied. The gap now reaches each host's first summary that is left: `TestWhatIsDeletedOfTheOldestMinuteIsAGapToo`.

**Left.** [A single old object](O3-scrub-skips-pinned-time.md) that is deleted.
