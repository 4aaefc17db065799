# N: `hosts remove` can be dated before a dead host's last stamps

State: fixed

**How it showed.** By reading. The test below then had a removal dated 37 ms after a death, though a process that follows a tag may stamp its events up to 5 s ahead of the clock. Time that held such events could be sealed without their host. That seal itself was not reproduced.
**Cause.** A removal is dated when the recorder takes it. The only wait was for 5 s after the agent's last report, which can be long before the machine's death.
**Fix.** The command waits 5 s (`fleettime.MaxAhead`) before it asks. That is enough if the machine is dead when the command is given, which only the operator can know. The wait is the client's, so a client of 0.3 does not make it.
**Test.** `TestARemovalComesAfterAnyStampOfAHostThatHasJustDied` in `internal/store/catalog`
**Cost.** `hosts remove` takes up to 5 s longer, and that time stays partial (reasoned).
**Checked.** In a fleet, a running host was still refused, after 7 s. One whose agent had just been paused was removed after 6 s, the first 3 s of its silence were not sealed, and later time was. It joined again when it was resumed.
