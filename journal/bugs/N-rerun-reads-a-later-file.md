# N: a rerun reads what only the live run wrote

State: fixed

**How it showed.** With the request that rewrites a file delayed, the process read the new contents before it had written them, and nothing was listed. So it did after a rename, a removal or an append, and when the writer was another process. A late append went to the offset that the live run had reached.

**Cause.** A call on a path got the recorded answer that was nearest in time, whatever the live run had done to the file since the process left its log.

**Fix.** The study notes the live run's changes to files and names. A file that the rerun has not changed is answered as it was last seen before them. That is listed; so is a file that was not seen before, a name that may have come or gone by a call of this process or another, and an end of file that something else had moved. Files in `/dev/shm` were taken for devices, and had none of the rules for files; they now have them all.

**Test.** `TestWhatOnlyTheLiveRunDidToAFileIsLeftOutOrListed`, `TestALateAppendGoesWhereTheFileEndedInTheRerun`, `TestAFileThatAnotherProcessWroteOnlyLiveIsListed` and `TestAFileThatAnotherProcessRemovedOnlyLiveIsListed` in `internal/rerun/simkernel`

**Cost.** 32 bytes of a rerun's memory for each recorded write to a file. Reasoned.
