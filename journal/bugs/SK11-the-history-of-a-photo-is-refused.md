# SK11: the history of a photo is refused

State: fixed

**Found by** a test of the team's server.
**How it showed.** One request with a photo of 3.8 MB had an answer of over 32 MB, and the refusal blamed the search.
**Cause.** Each body is printed whole and escaped, and the limit was low and unstated.
**Fix.** The limit is 256 MB, and the manual and the refusal state it. Cutting bodies would have made `--json` differ from the command's.
**Test.** `TestAnAnswerWithLargeBodiesIsGiven` in `internal/team/investigate`.
**Cost.** A server can need eight times the memory for one answer.
