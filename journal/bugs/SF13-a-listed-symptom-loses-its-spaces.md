# SF13: a listed symptom loses its spaces

State: fixed

**Found by** a test of the team's server.
**How it showed.** `' 500 '` was allowed as `500`, which matched more.
**Cause.** The settings' strings were trimmed.
**Fix.** Symptoms and searchable ids are read as they are written.
**Test.** `TestAListedSymptomKeepsItsSpaces` in `internal/team/server`.
**Cost.** None.
