# KB86: a service's start, or its checkpoint, could wait for a frozen agent's lock

State: fixed

**Found by** making the test of sleeps at the start see locks and blocking reads, which `TestSIGKILLAtAnyInstant` had ceased to.

**How it showed.** The new test listed two blocking `flock` calls before the first checkpoint. No wait has been seen. Whether one explains the process that lived 27 ms with no record is not known.

**Cause.** A process creates its ring, and each image, and then locks the file. An agent tests such a lock by taking it for an instant. One that lost its core, or was frozen, just then would hold up the service's one thread.

**Fix.** Those locks never wait. If another holds one, the process replaces the file, whose name is its own.
The limit of 20 ms by the clock was not restored: it times the machine, and no kernel counts a process's waits for the disk by default. Every call that can wait for a lock, a process, a sync or a descriptor that blocks is refused instead, however fast it returns.

**Test.** `TestAProcessDoesNotSleepBeforeItsFirstCheckpoint` in `test/conformance`, and `TestCreatingALockedFileDoesNotWaitForAnAgentThatLooksAtIt` in `internal/shim/kernel`.

**Cost.** None.
