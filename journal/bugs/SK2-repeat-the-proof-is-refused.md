# SK2: "Repeat the proof" is refused

State: fixed

**Found by** a test of the team's server.
**How it showed.** With 16 bystanders a cause's flags have `--traffic all`, and the page's button failed.
**Cause.** A cause's change has a list for each flag, and `traffic` took only a string.
**Fix.** It takes a list of one too, since stored answers have that. An agent is told the string.
**Test.** `TestTheServerAsksOnlyWhatItWasAsked` in `internal/team/investigate`.
**Cost.** None.
