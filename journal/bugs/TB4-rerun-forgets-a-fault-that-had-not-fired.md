# TB4: rerun forgets a fault that had not fired

State: open

**Found by** a test of the real programs.

A false `absent`, confirmed: a rerun sends a message straight through a partition that was injected during the window, if nothing met that partition live.

Promised (P41, P61, P101): injected faults are recorded like other events, every guess is listed, and a verdict is true or inconclusive.
An order in us is stored in eu. Then `fault apply` parts the two clusters for some seconds, in which nothing crosses. With the order's request 1.5 s late,
its call falls within the partition, and live it fails. In the rerun it succeeds, and neither `assumed` nor the reason mentions the fault.

Cause: only a fault's firings are events, and the faults in force are in no window. simkernel/process.go, leave, lists "injected faults" only if LastFault,
the process's last firing, is still ahead.

CONTROL=1 has a health check meet the partition, so that it fires in the recording.

**Not yet tried.** Three ways, by reading. An agent could put its rules in its summaries, which changes the formats of summaries, manifests and stored plans.
A process could record each rule as it takes up the plan, since the bell wakes even an idle one, but then an event of the kind `fault` no longer means that one fired. Or `pull` could copy the rules from the audit log, which the archive's readers lack.

**Test.** `test/known/testdata/TB4-rerun-forgets-a-fault-that-had-not-fired.py`.
