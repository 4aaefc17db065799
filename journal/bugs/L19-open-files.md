# L19: open files lengthen a checkpoint's stop

State: fixed

**How it showed.** With 15,000 open files, every try at a checkpoint stopped the process for over 4 ms.
**Cause.** A checkpoint describes each file for reruns, by three system calls, and made them all while the process stood still.
**Fix.** Files above descriptor 127 are described beforehand, 64 at each look for input. The stop describes the low descriptors, and those that were used since.
**Test.** `TestManyFilesAreDescribedWhileTheProcessRuns` in `test/conformance`
**Cost.** The size of a high-numbered file that the process is not using is from shortly before the checkpoint. The stop still copies 52 bytes for each file.
Measured once on a busy machine, with 15,000 files: the median of each epoch's worst delay fell from 21 ms to 4.4, where stock Go had 5.0.
**Checked.** 3,000 files that were written, closed and made again across ten checkpoints replayed exactly. The stop was not timed.
