# A task that killed its workers went on to kill their leaders

State: fixed

**Found by** a reading of the dealer.
**How it showed.** It was not seen. After four lost connections a task ran in its dealer's process. A leader would die of it too, be dealt again, and at last run on the engineer's machine, whether or not that had the room.
**Cause.** A lost connection was no failure, so neither the leader nor `NotHere` stopped it.
**Fix.** A leader fails such a task once four different workers have been lost with it. A command with no room does not run a task that has been lost four times.
**Test.** `TestATaskThatKillsItsWorkersDoesNotRunWhereThatWouldSpread`.
**Cost.** Four cut links to four workers, during one task, make another worker lead.
