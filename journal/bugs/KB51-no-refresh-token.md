# KB51: with no refresh token, a group can outlast its membership

State: open

**Found by** a review of [the fix for providers that give one](KB51-a-group-outlasts-its-membership.md).

**How it shows.** Someone who leaves a group after their access token has expired keeps its rights until `session_length` has passed. The log warns of that at sign-in.

**Cause.** The server has nothing left with which to ask the provider.

**Tried.** UserInfo is asked with the access token, which works until that expires.

**Why it is open.** After that, one who has left and one who has not send the same requests, and the provider answers about neither. To end both sessions would end every command line's token long before `session_length`. The operator can add `offline_access` to `scopes`, or shorten `session_length`.

**Test.** `TestKnownIssueAGroupOutlastsItsMembershipWithNoRefreshToken` in `internal/team/server`.
