# K21: with no readable /proc/locks, windows are sealed without a process

State: fixed

**How it showed.** By reading: a missing `/proc/locks` counted as an empty one, and it was read only when an agent started.
**Cause.** Processes whose rings were deleted were found only through that file.
**Fix.** Claims are found with `F_OFD_GETLK`, at every flush. An agent tries that when it starts, and refuses to run if it does not work. K21's other half, a recorder restored from a snapshot with its memory, has [its own entry](K21-recorder-restored-with-its-memory.md).
**Test.** `TestARingThatIsDeletedUnseenUnderARunningCollector` in `internal/host/collect`
**Cost.** Reasoned: about four system calls for each process at each flush. A sandbox whose eventfds do not share locks cannot run an agent or `reprise record`.
**Checked.** Claims are found from another PID namespace.
