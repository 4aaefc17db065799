# N: events that were shipped under an old promise make a verdict depend on the horizon

State: fixed

**How it showed.** Found by a developer of the seal. In random storms, each instant was judged from several horizons. In 4 of 150, time that was sealed on all the evidence was broken from a late horizon (`a replay would have to start more than 30s earlier`). In others, a few quiet seconds that were broken were sealed from a late horizon. Either takes back a seal. With the default settings the first needs an agent that was down for 15 minutes.
**Cause.** An agent that was down ships its backlog in summaries that bear its last promise, so a summary before the horizon can hold events long after it. The limit on a run-up was counted from the horizon all the same. And a segment that cannot be replayed blocks up to 5 s after its last run, which a verdict missed if that run was reported before the horizon. A `cut_every` below 1 s allowed that without a backlog.
**Fix.** The limit is counted from the latest stamp that the unread events may bear. The 5 s after such a stamp ask for the earlier summaries, and a listing reads at least 6 s back.
**Test.** `TestNoVerdictInAStormDependsOnTheHorizon` in `internal/seal`
**Cost.** Just after an agent's outage, a verdict may read back to where the outage began (reasoned).
