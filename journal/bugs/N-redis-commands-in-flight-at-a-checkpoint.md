# N: Redis commands in flight at a checkpoint are misnamed

State: fixed

**Found by** a review of the decoders.
**How it showed.** A `GET` was sent before a checkpoint, and an `LPOP` after it. `export` called the first answer the `LPOP`'s.
**Cause.** Segments replay in any order, so each pairs answers with its own commands. `find` corrects that afterwards, and `export` has by then written its rows.
**Fix.** `export` first replays the segments that use a store, and keeps the corrections.
**Test.** `TestATranscriptGivesCommandsInFlightAtACheckpointTheirAnswers` in `internal/query/inspect`.
**Cost.** Those segments are replayed twice.
**Long pipelines.** A correction decoded held bytes again, and only 1 MiB of a connection is held. Beyond that, a segment now keeps each command's name and each read's number of answers, about 64 bytes an event, and the session that led up to it pairs those. `TestARedisPipelineThatNeverDrainsKeepsItsNames` shows it.
That test read the operations, and not the names that a user gets, which were empty. It now reads the names.
**A window's first segment.** Nothing leads up to it, and a connection that always has one more command in flight has the same bytes as one in lock step. So the shim counts commands and answers, and marks each write that is made while an answer is awaited. A session whose first write is marked doubts its pairs, until a write with no mark proves them. A read that stays in doubt is `UNKNOWN`, and `trace` says why. A count in each checkpoint would name those too, but would change the checkpoint's format.
**Tests.** `TestARedisCommandFromBeforeTheWindowDoesNotShiftItsPipeline`, and `TestEachRedisAnswerIsNamedTrulyOrNotAtAll`, which begins 200 seeded pipelines at each of their checkpoints.
**Limit.** A service that was built before 0.8 leaves no marks, and is paired as before.
