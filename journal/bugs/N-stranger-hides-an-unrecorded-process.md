# N: a local user can have time sealed without an unrecorded process

State: fixed

**How it showed.** A user with no rights held a write lock on the claims' range just while an unrecorded service, or a successor, started. That process had no claim, and the rest of its life was sealed without it. Such a user could also take the claim of a recorded parent that then ended, so that its successor was never an orphan; or empty the file `unrecorded` while the agent was down.
**Cause.** A process tried for its claim once. A parent's claim and that note were believed, though anyone can take the one and erase the other.
**Fix.** A process that is refused its claim has the thread that holds it wait for the lock (`F_OFD_SETLKW`). So the agent finds either the stranger's lock or the claim, with no need of `/proc`, and the service is not held up. A process that may have no thread retries for a second, by when a running agent has seen the lock and goes by the labels in `/proc`. A parent lives only while it has the lock on its ring, which no other user can open. A process now leaves both notes, and on tmpfs nobody else can erase the one in `touched`.
Between the end of a write lock and the waiting thread's next turn there is an instant with neither. To use it, a stranger would have to let go and lock again ahead of that thread at each of some twenty checks in a row, without one check seeing the lock.
While the agent was down, a stranger could also erase the only note in a folder that is not on tmpfs, pass for the agent so that a process left no note in `/dev/shm`, or take that note's name first. The agent now gives `unrecorded` a date in the past, which any resizing changes and only its owner can restore. A process that can leave no note in the folder always leaves one in `/dev/shm`, under a random name if need be, and an agent that sees an orphan reads those notes then.
What a stranger can still do needs the agent to be down, and is on [that bug's page](N-unrecorded-while-the-agent-is-down.md).
**Test.** `TestAClaimThatAStrangerPreventedIsTakenLater`, `TestAStrangerCannotPassForTheParentOfASuccessor`, `TestAStrangerCannotEraseTheNoteOfAnUnrecordedService`, `TestAStrangerCannotKeepAServiceFromLeavingANote` and `TestANoteThatWasLeftUnderARunningAgentIsNoHoleLater` in `test/conformance`; `TestANoteThatWasErasedWhileTheAgentWasDownIsStillFound` and `TestTheDatesInAnEarlierReleasesFolderAreNoNote` in `internal/host/hostdir`
**Cost.** Reasoned. While a recorded process has a descendant that was built for recording, each check lists the rings and opens one. A process that seccomp allows no such thread starts up to 1 s late if its claim is prevented. While there is an orphan, each check also lists `/dev/shm`. An agent of 0.3 may make a second hole of a new service's note, when it next restarts. Services must be built again for all but the parent's lock and the date.
**Checked.** Thirty services that started at once, parents with short and lasting helpers, and a busy parent all sealed and replayed exactly. Under a stranger's write lock, unrecorded services exited, replaced their program and ran helpers with no hang; one that outlived the lock was a hole until it ended, and no longer. The three ways to suppress a note were reproduced, and fixed.

**In 0.8** the detectors of services with no agent, and their tests, gave way to [the inventory](../inventory.md).
