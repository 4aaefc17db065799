# N: Redis commands in flight at a checkpoint are misnamed

State: partly fixed

**Found by** a review of the decoders.
**How it showed.** A `GET` was sent before a checkpoint, and an `LPOP` after it. `export` called the first answer the `LPOP`'s.
**Cause.** Segments replay in any order, so each pairs answers with its own commands. `find` corrects that afterwards, and `export` has by then written its rows.
**Fix.** `export` first replays the segments that use a store, and keeps the corrections.
**Test.** `TestATranscriptGivesCommandsInFlightAtACheckpointTheirAnswers` in `internal/query/inspect`.
**Cost.** Those segments are replayed twice.
**Long pipelines.** A correction decoded held bytes again, and only 1 MiB of a connection is held. Beyond that, a segment now keeps each command's name and each read's number of answers, about 64 bytes an event, and the session that led up to it pairs those. `TestARedisPipelineThatNeverDrainsKeepsItsNames` shows it.
**What is left.** Nothing leads up to a window's first segment. A connection that always has one more command in flight than that segment shows has the same bytes as one in lock step, so only the checkpoint could tell, if it held a count of each connection's answers. `TestKnownIssueARedisCommandFromBeforeTheWindowShiftsItsPipeline` is expected to fail.
