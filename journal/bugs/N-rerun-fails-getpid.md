# N-rerun-fails-getpid: in a rerun, a process's id is -38

State: fixed

**How it showed.** Found in trials on unfamiliar services. A service that logged `os.Getpid()` only after an error printed -38, which is `ENOSYS`. It was listed as unanswered.
**Cause.** The answer was looked for only among the window's events.
**Fix.** Failing that, it is the id that the window has for that process.
**Test.** `TestAProcessKnowsItsIDThoughTheRecordingNeverAsked` in `internal/rerun/simkernel`
**Cost.** None.
**Checked.** A real service that asked only in the rerun got an id. The window has it from the process itself, so it is that of its own namespace.
