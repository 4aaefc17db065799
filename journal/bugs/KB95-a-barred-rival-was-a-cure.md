# KB95: `test` passed a build that refused a rival for another reason

State: fixed

**Found by.** It was a stated limit.
**How it showed.** With one rival turned away there is no race, and that looked like a fix which refuses the loser.
**Cause.** A refusal was doubted only if every rival got one.
**Fix.** A request that the baseline served, and that is now refused, is played again without its rivals, and must be served there. A refusal is a status of 400 or more, or a new reply where a rival still gets the one that both had.
**Test.** `TestOnlyAFixPassesAKeptIncident`
**Cost.** Usually one more run, for a fix that refuses the loser.
