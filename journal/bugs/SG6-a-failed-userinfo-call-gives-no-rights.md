# SG6: one failed UserInfo call gives a session with no rights

State: fixed

**Found by** a test against an identity provider's documented behaviour.
**How it showed.** After one 503, a person had no rights for 12 hours, and the log said nothing.
**Cause.** The error was dropped.
**Fix.** The sign-in fails, and the log says why.
**Test.** `TestASignInFailsIfItsGroupsCouldNotBeAskedFor` in `internal/team/server`.
**Cost.** None.
