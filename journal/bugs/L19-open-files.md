# L19: open files lengthen a checkpoint's stop

State: partly fixed

**How it showed.** With 15,000 open files, every try at a checkpoint stopped the process for over 4 ms.
**Cause.** A checkpoint describes each file for reruns, by three system calls, and made them all while the process stood still.
**Fix.** Files above descriptor 127 are described beforehand, 64 at each look for input. The stop describes the low descriptors, and those that were used since.
**Test.** `TestManyFilesAreDescribedWhileTheProcessRuns` in `test/conformance`. `TestKnownIssueACheckpointsStopCopiesEveryOpenFile` in `internal/shim/live` counts the work that is left in the stop; it does not time it.
**Cost.** The size of a high-numbered file that the process is not using is from shortly before the checkpoint. The stop still copies 52 bytes for each file.
Measured once on a busy machine, with 15,000 files: the median of each epoch's worst delay fell from 21 ms to 4.4, where stock Go had 5.0.
**Checked.** 3,000 files that were written, closed and made again across ten checkpoints replayed exactly. The stop was not timed.
**Tried.** The case passes on a quiet machine, but recording still makes beats late: in ten seconds, 2 to 11 were over 4 ms late in 14 runs, against 0 or 1 in stock Go. The case allows 14 more than stock.
In a profile, most of the stop was taking ring pages for the checkpoint's record, which is 1.1 MB. Taking them during the sweep was built, made no difference to the beats, and was dropped, so their cause is not shown.
Next: read the ring's stalls by cause. A fork and the copier's thread each copy the table of descriptors. On a crowded host the sweep's 18 ms of CPU time in each epoch counts too.
