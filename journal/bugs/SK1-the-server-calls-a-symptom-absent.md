# SK1: the server calls a symptom absent

State: fixed

**Found by** a test of the team's server.
**How it showed.** After a history of part of a log line, a rerun was `absent` and confirmed on the server, and `persists` with a config.
**Cause.** The server added `--about` with the history's text, which no other line held.
**Fix.** It adds none. An earlier answer's `about` is used only with that answer's symptom.
**Test.** `TestTheServerAsksOnlyWhatItWasAsked` in `internal/team/investigate`.
**Cost.** A rerun on a server counts the symptom in every story of its window unless `about` is given, as the command does.
