# QO1: a restored cluster forgets a pin, and deletes its window

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** One of two clusters was restored from a backup that held a window, and was older than its pin. It deleted the window at `keep_for`, and `pin list` exited 0 throughout.

**Cause.** A cluster copied the others' pins only until it first deleted something.

**Fix.** It copies them at every sweep. After a recorder starts, it moves the horizon only once it has read every other cluster's pins. A pin that arrives after some of its time has expired keeps the rest, and `pin list` then exits 1.

**Test.** `TestAClusterThatHasDeletedSomethingStillAdoptsPins` and `TestARecorderThatHasJustStartedAwaitsTheOtherClustersPins` in `internal/store/recorder`; `TestAPinThatOneClusterHasLetExpireIsReported` in `internal/store/catalog`.

**Cost.** Each sweep makes two small listings in each other cluster, and waits 4 s for one that is silent. If recorders start while another cluster is down, deletion waits for up to a sixteenth of the data's stay, or until the disk is full.

**The second fix.** If every cluster was restored, nothing knew of the pin. Agents heard which time was pinned, but to take their word would have let any host fill the recorders' disks. They now keep a ledger of the pins that a recorder has signed, and hand it back ([deleting.md](../deleting.md#pins)).
`TestAHostHandsBackThePinsThatEveryRecorderHasForgotten` in `internal/host/agent`, and `TestRestoredRecordersDeleteNothingUntilAHostHasHandedBackItsLedger` in `internal/store/recorder`, show it.
