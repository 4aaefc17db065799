# N: Redis commands in flight at a checkpoint are misnamed

State: partly fixed

**Found by** a review of the decoders.
**How it showed.** A `GET` was sent before a checkpoint, and an `LPOP` after it. `export` called the first answer the `LPOP`'s.
**Cause.** Segments replay in any order, so each pairs answers with its own commands. `find` corrects that afterwards, and `export` has by then written its rows.
**Fix.** `export` first replays the segments that use a store, and keeps the corrections.
**Test.** `TestATranscriptGivesCommandsInFlightAtACheckpointTheirAnswers` in `internal/query/inspect`.
**Cost.** Those segments are replayed twice.
**What is left.** A correction decodes held bytes again, and only 1 MiB of a connection is held. A higher bound only moves the limit, and none holds a whole window in memory. Keeping each command's name without its bytes should fix it; there was no time to try that. `TestKnownIssueARedisPipelineThatNeverDrainsIsMispaired` is expected to fail.
