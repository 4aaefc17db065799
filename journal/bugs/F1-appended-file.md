# F1: a rerun corrupts an appended file

State: fixed

**How it showed.** A journal that was reopened for each line had its lines at offset 0. One that was held open was read back as it had been live.

**Cause.** The model did not keep a file's size from one opening to the next, and did not know which name an inherited descriptor had.

**Fix.** The record of an open now has the file's identity and size, and a checkpoint has the identity of each open file. Where the size is still unknown, a read is listed as assumed. So is reading a file that another changed process writes.

**Test.** `TestAProcessReadsBackWhatItAppends` in `internal/rerun/simkernel`

**Cost.** One `fstat` for each open. Format: unused fields of an open's record and of a checkpoint's descriptors now hold these. Reasoned.

**Checked.** The case passes, and the test fails with the fix disabled. A service that appends, rewrites, renames and holds a lock lists nothing after a delay of 1 µs. Longer delays showed [another bug](N-rerun-reads-a-later-file.md), and that files in `/dev/shm` were left out; both are fixed.
