# SK6: `why` hides that it could not fetch

State: fixed

**Found by** a test of the team's server.
**How it showed.** With the recorders away, the server stored "No recorded message joins them", which was false.
**Cause.** The command's warning was only on stderr, and its own sentence was the same.
**Fix.** The answer has `unread`, and neither the text nor the server makes that claim then.
**Test.** `TestTheServerAsksOnlyWhatItWasAsked` in `internal/team/investigate`.
**Cost.** None.
