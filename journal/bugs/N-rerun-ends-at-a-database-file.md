# N: a rerun ends where a restarted process opens a file that was written in place

State: open

**How it showed.** Of 100 reruns of three Raft replicas that keep their logs in bbolt, all ended at the first restart. The label says so, and none showed a false state.
**Cause.** The next life needs the file as it was at the change, with the rerun's writes. The recording has it only as the next life read it live, when the live run had overwritten other pages.
**Tried.** Laying the rerun's writes over the recorded bytes gives a corrupt database, and the recorded bytes alone give a node that knows what its peers never sent; so the rerun ends instead. For a file that is read with `pread`, an overwritten page that the last life never read is in no log and no image, so no rerun can know it. Left to try, for a mapped file such as bbolt's: the last life's memory holds a copy of it, which could become the next life's file. The port does not now tell a rerun where that copy is.
**Test.** `TestKnownIssueARerunGoesOnWhereTheNextLifeOpensAFileWrittenInPlace` in `internal/rerun/world`
**Cost.** None.
