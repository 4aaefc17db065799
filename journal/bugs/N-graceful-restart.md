# N: a service that restarts through a child leaves the record silently

State: partly fixed

**How it showed.** By reading, as a sibling of [L17](L17-reexec.md): a service starts its own program as a child and exits, and later windows are sealed without it.
**Cause.** Children do not inherit the host folder, and are outside peers.
**Fix.** Under an agent, a child that runs its parent's file, or a file of the same name, is given `REPRISE_PARENT` and takes a claim. Once the parent has ended, the host's time is a hole until the child has too. The child is not recorded, since helpers that run in a new mount namespace would wait for a folder that they cannot see. One that is started through a shell, or under another name, is still an outside peer.
**Test.** `TestAChildThatTakesOverFromItsParentIsAHole` in `test/conformance`; for what is left, `TestKnownIssueASuccessorStartedThroughAShellIsLeftOut` there
**Cost.** After such a restart nothing is sealed until the supervisor starts the service afresh.
**Checked.** A service that keeps running itself, `/proc/self/exe`, a helper built for recording and a shell seals and replays exactly. A successor behind a shell is still missed. Catching it would put `REPRISE_PARENT` in every child's environment, where stock Go has nothing.
