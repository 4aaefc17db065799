# K3: a service that may not use the host folder is left out of sealed windows

State: partly fixed

**How it showed.** A service outside the agent's group ran as stock Go, and windows were sealed without it. So did a setuid binary, and one on a processor without AVX.
**Cause.** Its only trace was a file that it had to write in the host folder.
**Fix.** It takes a claim: a lock on an eventfd, keyed by the folder's path and inode, which needs no rights on files ([more](../deleted-folder.md#claims-without-proclocks)). The agent checks at each flush and every 100 ms, and promises nothing while a claim has no ring. The service waits for one such check, so a short life is seen too. `reprise record` makes a hole of that time. What is left is in [N-unrecorded-while-the-agent-is-down](N-unrecorded-while-the-agent-is-down.md).
**Test.** `TestAServiceWithNoRightsOnTheHostFolderIsAHole` and `TestAServiceThatCanLeaveNoRingIsAHole` in `test/conformance`; `TestNothingIsPromisedWhileAnUnrecordedProcessLives` in `internal/collect`
**Cost.** Reasoned: such a service starts up to 200 ms later (10 s if its agent is frozen), and its hole is up to a flush longer at each end. Any local user can keep a host's time from being sealed. The host page's layout changes.
**Checked.** With the agent and a service each in a PID namespace of its own, an unrecorded service was a hole, and time sealed and replayed once it had ended. A privileged binary was [missed by another path](N-privileged-binary-by-another-path.md). An unrecorded service that closes every descriptor drops its claim, and is missed from then on (`TestKnownIssueAnUnrecordedServiceThatClosesItsDescriptorsIsLeftOut` in `test/conformance`): an eventfd cannot be mapped, so only a descriptor keeps its lock. See also [N-any-user-can-prevent-seals](N-any-user-can-prevent-seals.md).
