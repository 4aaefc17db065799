# N: a local user's flood can hide a brief service that has no agent

State: open

**How it showed.** Found by a review of the fix for [a lingering socket](N-lingering-socket-stops-an-agent.md). A service with no agent tells the machine's agents by datagram whom it has called, since it may end before they look ([S4](S4-host-that-never-joined.md)). Any local user can keep that queue full, with or without `--service-users`. A job that makes a call and ends between two checks, 100 ms apart, is then missed, and its time is sealed with it as an outside peer. That happened in two runs of three, and in none without the flood. One that lives longer is still found by its locks.
**Cause.** The socket is abstract, so it has no permissions. Its queue has 10 places on some kernels, and a sender that finds it full does not wait.
**Tried.** These were reasoned, and not built. Reading the queue all the time only has the flood race the agent. A socket filter cannot see the sender's user. A service that waited for room could be held up by any user who binds such a socket and never reads. To take a full queue for a hole would let a busy service of another fleet stop this one's sealing, and would undo `--service-users`. Left to try: a note in `/dev/shm` for each claim, which has an owner and outlasts the service.
**Test.** `TestKnownIssueAFloodHidesAServiceWithNoAgent` in `internal/hostdir`
**Cost.** None.
