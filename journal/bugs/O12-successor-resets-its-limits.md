# O12: a successor that resets its limits, or a process whose ring is deleted unseen, leaves no hole

State: fixed

**In 0.8.** A life that [the inventory](../inventory.md) lists is missing by name if its ring was deleted, or if it outlasts its recorded process. Under `self`, or once the platform's own life has ended, the window claims only the processes that announced themselves. See `TestALifeThatLeavesNoTraceIsMissingByName` and `TestSystemdsUnitsAreRecordedOrMissingByName` in `test/fleet`. The rest of this page, with its tests, is of 0.7.

**Found by** a review of the journal.

**How it showed.** A service [restarted through a child](N-graceful-restart.md), by way of a wrapper that resets limits, as `su` can. Later time was sealed without it.

**Cause.** A descendant learns its ancestor from `RLIMIT_LOCKS`. Only a child that ran the program directly was also given `REPRISE_PARENT`.

**Fix.** A child is also given that variable if its arguments name the program. Giving it to every child was rejected: each helper would see another environment than under stock Go, and `sudo` would clear it all the same.

**What is left.** A wrapper that resets both the limits and the environment leaves the successor nothing to find. So does one that resets the limits, and whose arguments do not name the program.

A process whose ring is deleted is found by its claim only while it runs. If it ends before the agent has seen either, nothing of it need be left. Watching the folder with inotify would cover only the 0.1 s between two looks of a running agent, and not the time for which one is down. That was reasoned, and not built.

**Test.** `TestASuccessorIsAHoleHoweverItIsStarted` in `test/conformance`; open: `TestKnownIssueASuccessorWithNoEnvironmentAndNewLimitsIsLeftOut` there, and `TestKnownIssueAProcessWhoseRingIsDeletedUnseenIsLeftOut` in `internal/host/collect`.

**Cost.** Such a child has one more variable. Services must be built again.
