# A story held the items that other stories sent on the same stream

State: fixed

A primary ships each write to its replica on one lasting gRPC stream. One item held the id that was sought. `history` and `report` traced that item, and its span was the whole stream, so they listed every item: 503 events, of which 18 were the story's.
With `--raw` or `--show`, the report would have copied the others' values too.

A trace whose root is a stream is now left out of a story, unless the stream's first message holds the text. The items that hold the text stay, and count as `untraced`.

`TestAStoryTakesOnlyAStreamThatWasOpenedForIt` checks the rule. `TestThePageOnOtherSystems` checks that no other case's id is in the story or the report.
