# SK3: an alert's link leads to two investigations

State: fixed

**Found by** a test of the team's server.
**How it showed.** With alerts at 0, 100 and 150 s, the second's link changed its investigation once the third's was followed.
**Cause.** The nearest known alert was taken.
**Fix.** The first investigation that was opened, of those that fit, is taken. No later one can outrank it.
**Test.** `TestALaterAlertDoesNotChangeWhereALinkLeads` in `internal/team/investigate`.
**Cost.** None.
