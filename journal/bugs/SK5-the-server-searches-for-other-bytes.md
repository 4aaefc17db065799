# SK5: the server searches for other bytes

State: fixed

**Found by** a test of the team's server.
**How it showed.** A text in ISO 8859-1 was "not found" with `--server`, and had 11 events with a config.
**Cause.** JSON replaced its bytes with U+FFFD.
**Fix.** The command and the server refuse a text that is not UTF-8.
**Test.** `TestTheServerAsksOnlyWhatItWasAsked` in `internal/team/investigate`. `TestATextThatIsNotUTF8IsNotSentAsAnother`.
**Cost.** Such a text needs a config or a pulled window.
