# SK12: a token outlives signing out

State: fixed

**Found by** a test of the team's server.
**How it showed.** A token that was made between two tabs' sign-ins lasted after signing out.
**Cause.** The second sign-in replaced the cookie, and left the first session.
**Fix.** A browser keeps one session. Another person's sign-in ends it.
**Test.** `TestSigningOutEndsATokenThatWasMadeBetweenTwoTabsSignIns` in `internal/team/server`.
**Cost.** None.
