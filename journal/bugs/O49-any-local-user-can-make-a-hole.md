# O49: by default any local user can keep time from being sealed as a whole

State: open

**Found by** a review of the journal.

**How it shows.** A user with no rights on the host folder starts a recorded binary with `REPRISE_HOST`. Time is broken until it ends. The hole names its pid and user, and every other process can be pulled with `--partial` or `--process`.

**Cause.** That process cannot be told from a service that was started as the wrong user ([K3](K3-service-without-rights.md)).

**Tried.** The rule of [O13](O13-service-users-hides-a-service.md), that a process counts if it may use the folder, would need no option. As the default it gives K3's false seal, under `--inventory self`: the service and the stranger run the same process, and want opposite answers.
To refuse to start without a choice would stop every existing agent at its upgrade. [The other designs](N-any-user-can-prevent-seals.md) fail too. So the default stays a refusal, and `--service-users` lifts it.

To believe such a claim only under `--inventory self` was considered, since the other inventories list the services. But they list main processes. A listed unit may start a second program as a user with no rights, and only its claim shows that. Its cgroup would tell it from a stranger, but a short one has ended before that can be read. So the rule would trade a refusal for a false seal.

**Test.** `TestKnownIssueAnyLocalUserCanMakeAHole` in `test/conformance`.
