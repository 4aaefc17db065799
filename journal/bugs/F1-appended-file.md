# F1: a rerun corrupts an appended file

State: fixed

**How it showed.** A journal that was reopened for each line had its lines at offset 0. One that was held open was read back as it had been live.

**Cause.** The model did not keep a file's size from one opening to the next, and did not know which name an inherited descriptor had.

**Fix.** Sizes that the process sees are kept with the file. A checkpoint stores each file's device and inode, which a recorded `stat` joins to its name. Where the size or the identity is still unknown, the read is listed as assumed. So is reading a file that another changed process writes.

**Test.** `TestAProcessReadsBackWhatItAppends` in `internal/rerun/world`

**Cost.** Format: two unused fields of a checkpoint's descriptors now hold the device and inode. Reasoned.
