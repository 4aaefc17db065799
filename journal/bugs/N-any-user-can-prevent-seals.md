# N: any local user can keep a host's time from being sealed

State: open

**How it showed.** By reading. A user with no rights on the host folder can write to its file `unrecorded`, or take a claim, and the host's time is a hole. One who takes a write lock on the claims' range stops the agent from collecting, or from starting.
**Cause.** The fix for [K3](K3-service-without-rights.md) believes a process that has no rights when it says that it is not recorded.
**Tried.** Nothing tells such a service from a stranger. To believe neither is K3 again, a false seal, which is worse. Next: a setting that names the users who may run services.
**Test.** `TestKnownIssueAStrangerMakesAHole` in `test/conformance`
**Cost.** None.
