# KB51: someone who left a group kept its rights for up to twelve hours

State: fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** A person was removed from `oncall` at the provider, or disabled, and could still read bodies and pull windows until `session_length` had passed. A command line's token even kept its old groups after its browser had signed in again.

**Cause.** Groups were read once, at sign-in, and each token had a copy.

**Fix.** A browser's session keeps the provider's tokens, and the groups are asked for again every two minutes. A command line's token has its browser's groups. Only `invalid_grant` stops a session, until the next sign-in. After any other failure the last groups stand, so sessions work while the provider is down.

**Options.** A refresh token in the clear would make a backup of the folder a credential. One kept only in memory is lost at a restart, which must then sign everyone out or stop refreshing. So it is encrypted under a key that follows from the cookie, and each command line's token holds that key under its own. After a restart the first request brings the key, and is served after the refresh.
To refresh only on requests would be less code, but Keycloak lets a refresh token lapse after 30 idle minutes by default, which would sign out an idle agent. So keys that have been seen stay in memory, and idle sessions are refreshed too.
`offline_access` is not asked for by default, since a provider may refuse a sign-in that asks for it. With no refresh token, UserInfo is asked for as long as the access token lasts, and the log warns at sign-in.

**Test.** `TestSomeoneWhoLeavesAGroupLosesItsRights` and the others in `internal/team/server/refresh_test.go`. They use `mockoidc`; what is said here of other providers was not tried.

**Cost.** A call to the provider and a synced write every two minutes for each session. If the provider hangs, a session's requests wait for 5 s once in two minutes. A session ends early if the provider ends its refresh token. Sessions that began under 0.8 are not refreshed.
