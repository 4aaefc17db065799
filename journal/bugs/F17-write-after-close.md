# F17: a rerun fails the first write after a close

State: fixed

**How it showed.** A shipper that loses every other line live lost none.

**Cause.** A write failed as soon as the peer's close had arrived.

**Fix.** On TCP the write succeeds and is lost, and those after the returning reset fail.

**Test.** `TestTheFirstWriteToAClosedConnectionIsLost` in `internal/rerun/simkernel`

**Cost.** None.

**Checked.** The case passes, and the test fails with the fix disabled. Its first form let a reset overtake a held close, which cost `TestRerunAcrossKillsAndACut` a fifth of its deliveries once. Since that was fixed, every run has kept over 97%.
