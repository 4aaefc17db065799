# N: a local user's flood can hide a brief service that has no agent

State: fixed

**In 0.8.** The socket is deleted. A service with the wrong host folder is missing by name from [the inventory](../inventory.md), and one that no inventory lists is outside what a window claims. See `TestALifeThatLeavesNoTraceIsMissingByName` in `test/fleet`. The rest of this page, with its tests, is of 0.7.

**How it showed.** Found by a review of the fix for [a lingering socket](N-lingering-socket-stops-an-agent.md). A service with no agent tells the machine's agents by datagram whom it has called, since it may end before they look ([S4](S4-host-that-never-joined.md)). Any local user can keep that queue full, with or without `--service-users`. A job that makes a call and ends between two checks, 100 ms apart, is then missed, and its time is sealed with it as an outside peer. That happened in two runs of three, and in none without the flood. One that lives longer is still found by its locks.
**Cause.** The socket is abstract, so it has no permissions. Its queue has 10 places on some kernels, and a sender that finds it full does not wait. Without `--service-users`, well-formed datagrams could also fill the agent's table of such services, or one service's claims in it.
**Fix.** A service whose datagram is refused leaves it as a symbolic link in `/dev/shm`, and sends once more. It never waits. An agent reads the new notes after any datagram, and believes them by their owner, so `--service-users` holds and a flood alone makes no hole. This also covers a queue that honest services have filled. The table's bound is now for each user. A service whose claims another user has crowded out is a hole.
**Tried.** A service is still missed if it cannot write to the agent's `/dev/shm`: it has one of its own, as a container on the host's network may, or the flooder has also used up the inodes. If another user has taken the notes' usual names, the same goes after 256 notes of one process, or with `--service-users` once that user has [crowded the folder](N-crowded-shm-slows-an-agent.md). These ways to close that were reasoned, and not built. Reading the queue all the time only has the flood race the agent. A socket filter cannot see the sender's user. A service that waited for room could be held up by any user who binds such a socket and never reads. To take a full queue for a hole would let a busy service of another fleet stop this one's sealing, and would undo `--service-users`.
**Test.** `TestAFloodHidesNoServiceWithNoAgent` in `test/fleet`; `TestANoteStandsOnceForADatagramThatThisAgentRefused` and `TestAnotherUsersClaimsLeaveRoomForAStrays` in `internal/host/hostdir`; for what is left, `TestKnownIssueAFloodHidesAServiceWithNoAgent` there
**Cost.** All reasoned. A refused claim costs a service with no agent up to 20 more system calls, and one for each full queue, at most 32 times a second. Up to 256 links for each user and network namespace stay in `/dev/shm`; where another user has taken their names, up to 256 for each process. An agent lists `/dev/shm` as it starts, and in each check that finds a datagram. Services must be built again, and an agent of 0.4 ignores the notes.
**Checked.** The test in `test/fleet` gets a false seal without the fix. With it, the flood that first showed the bug hid the job in no run of three.
A review left 500,000 notes as another user. They made no hole with `--service-users`, but [stopped the agent's sealing](N-crowded-shm-slows-an-agent.md). By reading, no link is followed, and a service makes a bounded number of calls. Not tried: a hard link to a listed user's old note, where `fs.protected_hardlinks` is off, which may make it count again.
