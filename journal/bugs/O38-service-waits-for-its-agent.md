# O38: a service waits for a frozen agent

State: partly fixed

**Found by** a review of the journal.
**How it showed.** With a memory limit and a stopped agent, a service slept for 0.1 s before its first checkpoint.
**Cause.** It waited for the first 4 MB of its ring.
**Fix.** It asks for them before it hashes its binary, and does not wait (`shim/live/cgroup.go`).
**Test.** `TestAProcessWithALimitDoesNotWaitForItsAgentAsItStarts` in `test/conformance`.
**Cost.** A service that reads over a fortieth of its limit before a slow agent has answered makes a hole.

**Left.** Two waits were kept, since each prevents a loss. A service that exits before its first image is complete waits up to 2 s for it, and with a memory limit that image needs the agent; a container's end would kill the writer.
That wait is 50 ms once the agent has not raised the host's floor for 5 s (`TestAnExitWaitsLittleForAnAgentThatHasStopped`). At first that missed the commoner case, a small image and a large binary (`TestAnExitWaitsLittleForAStoppedAgentToMakeRoomForItsBinary`). Not to wait at all was rejected: a service that crashes as it starts would seldom replay, and an agent that gives way on a busy host looks frozen for a while.
A service that cannot be recorded, and can leave no note, waits about 1 s at most for the agent to see it; otherwise time could be sealed without it. `TestKnownIssueAnExitWaitsForTheFirstImage` in `internal/shim/live` shows the first.

**Why neither can go (KB63).** A page of the image is charged to the service or to its agent, and an exiting process cannot tell a frozen agent from a slow one. So it waits, or gives up the replay of a crash at start, or takes the pages itself. The last is safe for the exiting life, but the pages stay charged to its unit or pod until the agent thaws, and can get the next life killed at its limit.
For the second, take two runs that differ only in whether a service ran that could write no file. If it ends before the agent has looked, the agent has seen the same in both, and must seal both or neither. Where an inventory lists the service, the wait is not needed; the process cannot know that, since it cannot read the host folder.
