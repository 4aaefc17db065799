# page: a search from just before the recording says that nothing was recorded

State: fixed

**Found by** a test of the pages in Chromium.
**How it showed.** An unknown id, sought around a minute that began just before the recording, gave "nothing was recorded then", though a real id was found there.
**Cause.** With no hit to go by, the search planned the epoch of `--around` itself, which may lie wholly before the recording.
**Fix.** If any recorded time is within reach, the search begins at the nearest.
**Test.** `TestASearchFromBeforeTheRecordingBeginsWhereThatDoes`.
**Cost.** None.
