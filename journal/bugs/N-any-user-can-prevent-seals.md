# N: any local user can keep a host's time from being sealed

State: partly fixed

**How it showed.** By reading. A user with no rights on the host folder can write to its file `unrecorded`, or take a claim, and the host's time is a hole. One who took a write lock on the claims' range stopped the agent from collecting, or from starting.
**Cause.** The fix for [K3](K3-service-without-rights.md) believes a process that has no rights when it says that it is not recorded, and a lock does not say whose it is.
**Fix.** No lock stops the agent now. A process with a claim also stores a label in its soft `RLIMIT_RSS`, which Linux does not enforce and `/proc` shows to anyone, so the hole names its pid and user. With `reprise agent --service-users`, only those users may leave notes, and a lock counts only if one of their processes has a label. The agent refuses that flag unless it can see every process. It then misses a service with no ring that 0.2 built, or that has `LimitRSS` set.
**Tried.** Without the flag nothing can tell the two apart: the stranger may run the service's own binary, with its environment. To believe neither is K3 again, a false seal, which is worse; so all are believed by default. Each default that was considered has that fault: the folder's group or the users who have had rings leave out the very service that K3 is about, one that was started with the wrong user. So no safe default is left to try.
A well-timed lock could also end a true hole early; [that is fixed](N-stranger-hides-an-unrecorded-process.md). An agent that has seen a write lock also goes by the labels in `/proc` until it finds none.
**Test.** `TestOnlyTheListedUsersCanMakeAHole` in `test/conformance`; `TestAWriteLockOnTheClaimsDoesNotStopTheAgent` and `TestAServiceWhoseClaimWasPreventedStaysAHole` in `internal/hostdir`; for the default, `TestKnownIssueAStrangerMakesAHole` in `test/conformance`
**Cost.** Reasoned: the agent reads `/proc` once for each new unrecorded process; with the flag, at each check while there is a claim with no ring. `ulimit -m` shows a very large number in place of "unlimited".
**Checked.** Both tests of the fix fail on 0.2.0. Three ways for a stranger to hide a service were later found, and [fixed](N-stranger-hides-an-unrecorded-process.md).
