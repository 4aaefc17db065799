# N: a rerun ends at a restart, for want of a file whose bytes it knows

State: fixed

**How it showed.** With snapshots in folders, about a third of the reruns of a Raft cluster ended early, where a restarted replica opened the folder or the `meta.json` of a snapshot that only the live run had removed. The label said so.
**Cause.** Such a file was always taken as lost, though the live run had read it just before removing it.
**Fix.** If the last life read all of it after the change, and did not write to it, the next life gets those bytes. A folder that it removed holds the names that it had taken out. Both are listed as assumed. A file that was never read, or that is written in place as bbolt's is, still ends the rerun: its bytes are in no log.
**Test.** `TestTheNextLifeReadsWhatOnlyTheLiveRunReadAndRemoved` and `TestTheNextLifeFindsAFolderThatOnlyTheLiveRunRemoved` in `internal/rerun/simkernel`. The same 40 reruns of one recording ended early 13 times before, and never after; none had a violation.
**Cost.** None.
**Checked.** Against stock Go, with random calls on files and a restart. A name under a folder that only one run had moved was given to the next life too, [which is fixed](N-rerun-ignores-the-rules-of-folders.md).
