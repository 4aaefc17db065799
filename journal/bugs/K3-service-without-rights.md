# K3: a service that may not use the host folder is left out of sealed windows

State: fixed

**How it showed.** A service outside the agent's group ran as stock Go, and windows were sealed without it. So did a setuid binary, and one on a processor without AVX.
**Cause.** Its only trace was a file that it had to write in the host folder.
**Fix.** It takes a claim: a lock on an eventfd, keyed by the folder's path and inode, which needs no rights on files ([more](../deleted-folder.md#claims-without-proclocks)). The agent checks at each flush and every 100 ms, and promises nothing while a claim has no ring. It also leaves a note, or else waits for one such check, so a short life is seen too. `reprise record` makes a hole of that time. What is left is in [N-unrecorded-while-the-agent-is-down](N-unrecorded-while-the-agent-is-down.md).
No descriptor of the service's holds the lock, so it may close them all. A sleeping thread with its own descriptor table holds it; or, for root, whose thread would keep its rights after the service had dropped them, an asynchronous poll that never completes. Each stands in where seccomp forbids the other. Only a filter that forbids both `close_range` and `io_setup` leaves the lock on a descriptor.
**Test.** `TestAnUnrecordedServiceThatClosesItsDescriptorsIsAHole`, `TestAServiceWithNoRightsOnTheHostFolderIsAHole` and `TestAServiceThatCanLeaveNoRingIsAHole` in `test/conformance`; `TestNothingIsPromisedWhileAnUnrecordedProcessLives` in `internal/host/collect`
**Cost.** Reasoned: such a service has one more thread; or, as root, takes some tens of milliseconds longer to exit. If it can leave no note in the folder it starts up to 200 ms later (1 s if its agent is frozen, and 11 s if it cannot write to `/dev/shm` either). Its hole is up to a flush longer at each end. Any local user can keep a host's time from being sealed. The host page's layout changes.
**Checked.** With the agent and a service each in a PID namespace of its own, an unrecorded service was a hole, and time sealed and replayed once it had ended. A privileged binary was [missed by another path](N-privileged-binary-by-another-path.md). See also [N-any-user-can-prevent-seals](N-any-user-can-prevent-seals.md).
