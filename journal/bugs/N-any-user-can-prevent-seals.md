# N: any local user can keep a host's time from being sealed

State: fixed

**Fix in 0.6.** No design can tell such a user from a service that was started as the wrong one, so the default stays a refusal. It now costs no recorded process: the host keeps its promise, only the claimant is missing, and `pull --partial` or `--process` gives everything else exactly ([membership.md](../membership.md)). `--service-users` removes the refusal.
**Test.** `TestByDefaultAnyUsersClaimToBeUnrecordedIsBelieved` in `test/conformance`; `TestAServiceThatCannotRecordCostsNoOtherProcess` in `internal/seal`.

## Up to 0.5

**How it showed.** By reading. A user with no rights on the host folder can write to its file `unrecorded`, or take a claim, and the host's time is a hole. One who took a write lock on the claims' range stopped the agent from collecting, or from starting.
**Cause.** The fix for [K3](K3-service-without-rights.md) believes a process that has no rights when it says that it is not recorded, and a lock does not say whose it is.
**Fix.** No lock stops the agent now. A process with a claim also stores a label in its soft `RLIMIT_RSS`, which Linux does not enforce and `/proc` shows to anyone, so the hole names its pid and user. With `reprise agent --service-users`, only those users may leave notes, and a lock counts only if one of their processes has a label. The agent refuses that flag unless it can see every process. It then misses a service with no ring that 0.2 built, or that has `LimitRSS` set.
**Tried.** Take two runs in which a user with no rights on the host folder starts the same binary with the same environment. In one it is the fleet's service, started as the wrong user, and its time must not be sealed ([K3](K3-service-without-rights.md)). In the other a stranger starts it, and time should be sealed. Every system call is the same, so only the operator can say which it is, with `--service-users`. To believe neither is a false seal, which is worse, so both are believed by default. Each default that was considered leaves out the first run: the folder's group, the users who have had rings, and system accounts. Making a hole only if the process talks to a recorded one fails both ways: the stranger can connect to a service too, and a real service may act only through a database. Nothing is left to try.
A well-timed lock could also end a true hole early; [that is fixed](N-stranger-hides-an-unrecorded-process.md). An agent that has seen a write lock also goes by the labels in `/proc` until it finds none.
**Test.** `TestOnlyTheListedUsersCanMakeAHole` in `test/conformance`; `TestAWriteLockOnTheClaimsDoesNotStopTheAgent` and `TestAServiceWhoseClaimWasPreventedStaysAHole` in `internal/host/hostdir`; for the default, `TestKnownIssueAStrangerMakesAHole` in `test/conformance`
**Cost.** Reasoned: the agent reads `/proc` once for each new unrecorded process; with the flag, at each check while there is a claim with no ring. `ulimit -m` shows a very large number in place of "unlimited".
**Checked.** Both tests of the fix fail on 0.2.0. Three ways for a stranger to hide a service were later found, and [fixed](N-stranger-hides-an-unrecorded-process.md).
