# O41: a replay runs out of memory half way

State: open

**Found by** [the runs at full scale](../scale.md#what-else-it-showed), where a `history` was stopped for memory, and had not been refused.
**Cause.** The estimate is the larger of a segment's two checkpoints, and a quarter more. A heap can swell further between them, or after the last.
**Tried.** Estimating from both checkpoints had been proposed, and is done already. The log has each mapping, but Go never unmaps its heap, so their sum would refuse replays that fit. An agent could store each segment's peak of resident memory; there was no time to try that.
**Test.** `TestKnownIssueAHeapThatSwellsAfterItsCheckpointIsNotRefused` is expected to fail.
