# TH7: damaged transcripts changed a `diff`

State: fixed

**Found by** a test that flipped bits in a window's files.
**How it showed.** `diff` listed a line that both runs had printed as gone, and exited 0.
**Cause.** The transcripts that a verdict leaves in the rerun's cache had no checksum.
**Fix.** They begin with their hash. If it does not match, `diff` replays both windows.
**Test.** `TestDamagedTranscriptsAreNotBelieved`.
**Cost.** `diff` replays a rerun that 0.8 made.
