# L19: open files lengthen a checkpoint's stop

State: fixed

**The fix of 0.6.** The stop's only unbounded work was describing the files that had been used since the sweep, at three system calls each. It is now abandoned after 128 of those, and they are swept again before the next try
(`TestAStopIsAbandonedWhenManyFilesHaveBeenUsedSinceTheSweep` in `internal/shim/live`). What still grows with the files is a copy, which a record's size bounds: 0.37 ms for the longest list, by `BenchmarkListingFilesInAStop` on a busy AMD EPYC.
The known issue's test demanded a copy of at most 64 kB, and went. The rest of this page is about 0.5 and earlier.

**How it showed.** With 15,000 open files, every try at a checkpoint stopped the process for over 4 ms.
**Cause.** A checkpoint describes each file for reruns, by three system calls, and made them all while the process stood still.
**Fix.** Files above descriptor 127 are described beforehand, 64 at each look for input. The stop describes the low descriptors, and those that were used since.
The sweep also takes the ring pages that the checkpoint's record will need. The copier's thread starts with the table of descriptors shared, and takes a copy of only the lowest (`CLOSE_RANGE_UNSHARE`, from Linux 5.9).
**Test.** `TestManyFilesAreDescribedWhileTheProcessRuns` and `TestACopierIsNotGivenEveryDescriptor` in `test/conformance`; `TestTheSweepTakesThePagesOfTheCheckpointsRecord` in `internal/shim/live`. `TestKnownIssueACheckpointsStopCopiesEveryOpenFile` in `internal/shim/live` shows that the stop's work still grows with the files.
**Cost.** The size of a high-numbered file that the process is not using is from shortly before the checkpoint. The stop still copies 52 bytes for each file.
Measured once on a busy machine, with 15,000 files: the median of each epoch's worst delay fell from 21 ms to 4.4, where stock Go had 5.0.
**Checked.** 3,000 files that were written, closed and made again across ten checkpoints replayed exactly. The stop was not timed.
**Tried.** The case passes on a quiet machine, but recording still makes beats late: in ten seconds, 2 to 11 were over 4 ms late in 14 runs, against 0 or 1 in stock Go. The case allows 14 more than stock.
The ring's counts of stalls showed two causes, in three runs of about 40 checkpoints each way. The stop itself was over 2 ms 18 to 28 times. With the ring's pages taken during the sweep, that is 0 to 2.
The start of the copier's thread was over 2 ms in 21 to 28 epochs, since the kernel copied the whole table of descriptors for it. That is fixed: with 15,000 files, at a load average of 150 on 32 cores,
it was over 2 ms in 10 to 14 of about 45 checkpoints, and is now in 3 or 4; the last start of each run took 0.6 to 4.2 ms, and now 0.2. The case could not be judged on that machine, where 207 beats of the stock build were late.
What is left is the stop's copy of 52 bytes for each file. Left to try: have the sweep write the record in the ring, and the stop amend only what changed. On a crowded host the sweep's 18 ms of CPU time in each epoch counts too.
**Checked.** With the pages taken beforehand, 8,000 and 19,000 files that were closed and made again across 13 and 14 checkpoints replayed exactly.
