# With `small_logs`, a body that was sent during a first checkpoint did not replay

State: fixed

**How it showed.** `TestSmallLogsLeaveOutTheBodiesThatPassAProxy` failed once: `replay` called a sealed window damaged, since "bob sent fewer bytes". No release had it.
**Cause.** Until a process's first image is complete, each part of a body is an event of its log, and a replayed process does not show it again. The agent claimed those parts like any others, and the replay counted only the shown ones. It takes a call in a process's first 50 ms or so. The two features were written apart.
**Fix.** The replay counts both. Nothing stored was wrong.
**Test.** `TestAStoredPartIsInTheOutflow` in `internal/replay`. The window that had failed now replays.
