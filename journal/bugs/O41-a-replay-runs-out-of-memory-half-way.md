# O41: a replay runs out of memory half way

State: open

**Found by** [the runs at full scale](../scale.md#what-else-it-showed), where a `history` was stopped for memory, and had not been refused.
**Cause.** The estimate is the larger of a segment's two checkpoints, and a quarter more. A heap can swell further between them, or after the last.
**Tried.** Estimating from both checkpoints had been proposed, and is done already. The log has each mapping, but Go never unmaps its heap, so their sum would refuse replays that fit. An agent that samples resident memory would miss a short swell. The shim could record the kernel's own peak at each checkpoint and exit; that changes the format, and was not tried.
**Test.** `TestKnownIssueAHeapThatSwellsAfterItsCheckpointIsNotRefused` is expected to fail.
