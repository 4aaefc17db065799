# N: why explained one shipment by another's message

State: fixed

**How it showed.** In the page, the chain from a shipment's first request to its alarm had a hop of another shipment, which looked like its own.
**Cause.** The chain was the earliest to arrive, and knew nothing of the story that was being shown.
**Fix.** Given a story, the chain has as few messages of other stories as it can, and marks those. The page passes its history, and `why --about` does the same.
**Test.** `TestWhyKeepsToAStoryAndMarksTheOthers` in `internal/query/inspect`
