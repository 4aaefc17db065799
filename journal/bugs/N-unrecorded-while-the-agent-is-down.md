# N: a service that cannot reach the host folder at all is missed if its whole life falls while the agent is down

State: fixed

**In 0.8.** Such a life is in [the inventory](../inventory.md), which outlasts the agent's absence. The notes in `/dev/shm`, and those that recorded processes left, are deleted. See `TestALifeThatLeavesNoTraceIsMissingByName` and `TestSystemdsUnitsAreRecordedOrMissingByName` in `test/fleet`. The rest of this page, with its tests, is of 0.7.

**How it showed.** By reading, as what is left of [K3](K3-service-without-rights.md).
**Cause.** It can write nothing in the folder, and its claim ends with it.
**Fix.** Claims cover every life that overlaps a running agent. For the rest, the service leaves a note in one or two of three ways. It resizes a file in the folder that anyone may write. On a read-only mount it reads a sparse file there through a mapping, which makes tmpfs allocate a page. If it may not search the path, it makes a file in `/dev/shm` that is named for the path and its user. And while no agent runs, a recorded process that reads without a tag looks for the claims of such processes and of successors, and leaves the note for them. A descendant of a recorded process that begins while no agent runs leaves a note in `/dev/shm` that names its ancestor, and that is a hole if the ancestor has ended by the time an agent starts.
**Tried.** What is left is a process that sends nothing that a recorded process of its host reads while it lives, and that can do none of the three: it cannot see the folder (or sees it read-only, and not on tmpfs), and has a `/dev/shm` of its own or none. So is a [successor](N-graceful-restart.md) with a `/dev/shm` of its own. Such a process changes nothing that outlasts it and that the agent can see, so the agent finds the same state whether or not it ran. The only answers that are always right are to call each of the agent's absences a hole, which loses every restart's events, and to keep the service from running until an agent is there. A System V semaphore belongs to one IPC namespace, and a watching child ends with the service's cgroup, so both fail in the same containers.
A successor is also missed if it began under a running or frozen agent, and both took over and ended while that was away. It could leave its note always. That was not done, since every service that has ever started such a helper would then make a hole by ending while its agent restarts, which is the ordinary path.
A hostile local user [can no longer erase or prevent a note](N-stranger-hides-an-unrecorded-process.md), except by using up the inodes of `/dev/shm`, which leaves a process that cannot reach the folder with none.
With `--service-users`, a lock does not say whose it is, so a process leaves a note only for one whose label it can read, as the agent does: of its own user, which is not root, and in its own PID namespace. It is not told the list of users.
**Test.** `TestASuccessorThatComesAndGoesWhileTheAgentIsDownIsAHole`, `TestAServiceThatLeavesNoRingWhileTheAgentIsDownIsAHole` and `TestAServiceThatCannotReachTheFolderWhileTheAgentIsDownIsAHole`, `TestARecordedProcessLeavesANoteForAnUnrecordedCaller` and `TestARecordedProcessLeavesANoteOnlyForAListedUsersSuccessor` in `test/conformance`; for what is left, `TestKnownIssueAnUnrecordedProcessComesAndGoesWhileTheAgentIsDown` in `internal/host/collect`
**Cost.** Reasoned: an agent's absence is a hole if a service starts a helper that was built for recording, and ends, within it. Under an agent of 0.4, such a helper always leaves a note, one for each ancestor. And a file with no contents stays in `/dev/shm` for each such user, until the machine restarts. The host folder has a new file, `touched`, and its page two more words; a folder of 0.2 is taken over as it is. A process that reads from outside peers makes one more `fcntl` in each millisecond in which it does, or five while its agent is down.
**Checked.** `TestAServiceThatCannotReachTheFolderWhileTheAgentIsDownIsAHole` fails on 0.2.0 in both its parts. With a full host folder and 70 unrecorded jobs while the agent was down, sealing resumed 12 times of 12. That `fcntl` took 4 to 8 µs on a machine with 700 such locks (measured).
**Weighed again.** A summary could say when its agent was not watching, and a peer at that host's address would then be `unknown`. But a client behind SNAT with a changed port is such a peer too, so every restart of an agent would unseal time in an ordinary fleet.
The seal's own claim holds without it: the window names its processes, and stores every byte that they read from this one. It was not built.
