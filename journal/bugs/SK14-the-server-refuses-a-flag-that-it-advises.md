# SK14: the server refuses a flag that it advises

State: fixed

**Found by** a test of the team's server.
**How it showed.** `history --thorough --server` exited 2, as did `--decoded`, `--expect`, `why --about` and `--fleet-time`.
**Cause.** The questions lacked those fields, and nothing compared them with the commands.
**Fix.** They have every flag that names no file.
**Test.** `TestAServerTakesEveryFlagThatNamesNoFile`.
**Cost.** None.
