# N: a rerun ends where a restarted process opens a file that was written in place

State: partly fixed

**How it showed.** Found by a developer of reruns. Of 100 reruns of three Raft replicas that keep their logs in bbolt, all ended at the first restart. The label says so, and none showed a false state.
**Cause.** The next life needs the file as it was at the change, with the rerun's writes. The recording has it only as the next life read it live, when the live run had overwritten other pages.
**Fix.** The runtime holds a copy of a file that is mapped to be read, as bbolt's is. It now lists those copies, and a rerun takes each into the scratch layer as the process leaves its log. A `stat` by the next life is answered from that too.
**Tried.** For a file that is read with `pread`, as SQLite's is, an overwritten page that the last life never read is in no log and no image, so no rerun can know it. Laying the rerun's writes over the recorded bytes gives a corrupt database, and the recorded bytes alone give a node that knows what its peers never sent; so the rerun still ends there.
**Test.** `TestRerunGivesTheNextLifeTheDatabaseAsTheLastOneLeftIt` in `test/conformance`; `TestTheNextLifeFindsAMappedFileAsTheRerunLeftIt` and, for what is left, `TestKnownIssueARerunGoesOnWhereTheNextLifeOpensAFileWrittenInPlace` in `internal/rerun/simkernel`
**Cost.** A rerun holds one more copy of each such file: up to 32 MB, or 512 MB if the process is restarted. The list is in the service's binary, so a rerun of one that was built with 0.4 or earlier still ends there. Reasoned.
**Checked.** Of 100 reruns of the three replicas, none now ended early and none had a violation, in 154,234 comparisons. A tester of the fix ran the conformance test 20 times at a load of 140 to 250, and all passed.
