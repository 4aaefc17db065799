# N: `record` exits 1 if a process outlives its command

State: fixed

**Found by** the whole suite, in `TestNewWorkInAssemblyIsAGuess`.
**How it showed.** "directory not empty", for the temporary host folder, which was then left in `/dev/shm`. The window had been written.
**Cause.** A recorded process that still ran was writing a copy of its binary there.
**Fix.** The folder is renamed first, and its removal is repeated while files appear.
**Test.** `TestAHostFolderIsRemovedThoughAProcessStillWritesToIt`.
**Cost.** None.
