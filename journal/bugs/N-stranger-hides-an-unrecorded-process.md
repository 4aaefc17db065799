# N: a local user can have time sealed without an unrecorded process

State: fixed

**How it showed.** A user with no rights held a write lock on the claims' range just while an unrecorded service, or a successor, started. That process had no claim, and the rest of its life was sealed without it. Such a user could also take the claim of a recorded parent that then ended, so that its successor was never an orphan; or empty the file `unrecorded` while the agent was down.
**Cause.** A process tried for its claim once. A parent's claim and that note were believed, though anyone can take the one and erase the other.
**Fix.** A process that is refused its claim has the thread that holds it wait for the lock (`F_OFD_SETLKW`). So the agent finds either the stranger's lock or the claim, with no need of `/proc`, and the service is not held up. A process that may have no thread retries for a second, by when a running agent has seen the lock and goes by the labels in `/proc`. A parent lives only while it has the lock on its ring, which no other user can open. A process now leaves both notes, and on tmpfs nobody else can erase the one in `touched`.
Between the end of a write lock and the waiting thread's next turn there is an instant with neither. To use it, a stranger would have to let go and lock again ahead of that thread at each of some twenty checks in a row, without one check seeing the lock.
What a stranger can still do needs the agent to be down, and is on [that bug's page](N-unrecorded-while-the-agent-is-down.md).
**Test.** `TestAClaimThatAStrangerPreventedIsTakenLater`, `TestAStrangerCannotPassForTheParentOfASuccessor` and `TestAStrangerCannotEraseTheNoteOfAnUnrecordedService` in `test/conformance`
**Cost.** Reasoned. While a recorded process has a descendant that was built for recording, each check lists the rings and opens one. A process that seccomp allows no such thread starts up to 1 s late if its claim is prevented. Services must be built again to get the first and last of these fixes.
