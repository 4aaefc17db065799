# SF9: a nested claim of groups gives no rights

State: fixed

**Found by** a test against an identity provider's documented behaviour.
**How it showed.** With Keycloak's or Zitadel's form of roles, a person had no rights, and the log said nothing.
**Cause.** Only a top-level string or list was read.
**Fix.** A path and an object's keys are read too. A sign-in with no groups is logged, with the claims' names.
**Test.** `TestGroupsAreFoundInEachProvidersForm` in `internal/team/server`.
**Cost.** None.
