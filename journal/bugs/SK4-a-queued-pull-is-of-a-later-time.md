# SK4: a queued pull is of a later time

State: fixed

**Found by** a test of the team's server.
**How it showed.** `pull --last 10s` behind four questions gave a window that began 20 s after it was asked for.
**Cause.** `--last` was read when its turn came.
**Fix.** The server fixes the span by the fleet's time when it is asked, and joins no earlier pull of the same words.
**Test.** `TestAPullIsOfTheTimeAtWhichItWasAskedFor` in `internal/team/investigate`.
**Cost.** One call to a recorder. If none answers, such a pull is refused at once.
