# SK10: a story lies outside its investigation's pin

State: fixed

**Found by** a test of the team's server.
**How it showed.** `history --within 1h` found a story 40 minutes away. The investigation said that it was pinned, and four days later the story had expired.
**Cause.** Only `around` was checked against the pin.
**Fix.** A story that no pin of its investigation covers gets another, of its events and a minute each way. Pinning all that was searched would have cost six times as much of `pin_limit`.
**Test.** `TestAStoryBeyondItsInvestigationIsPinnedUntilThatCloses` in `internal/team/investigate`.
**Cost.** Such a history waits up to 3 s for its pin. An investigation's record gains `beyond`.
