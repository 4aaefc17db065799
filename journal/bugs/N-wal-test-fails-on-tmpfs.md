# N: `TestWithNoAgentProgramsWork/wal` fails when its folder is on tmpfs

State: fixed

**How it showed.** With `TMPDIR` on tmpfs: "other goroutines ran during only 2 of 129 syncs", in every run.
**Cause.** The test's. With no agent the program is stock Go, and on tmpfs a sync returns before another thread can wake.
**Fix.** The overlap is not required of a process that is both unrecorded and on tmpfs. It is required as before of a recorded process anywhere, and of any process on a disk.
**Test.** That one.
**Cost.** None.
**Checked.** A program built with stock Go alone overlapped 6 of 200 syncs on tmpfs, so the old check was wrong there. A recorded process cannot see the variable that exempts it.
