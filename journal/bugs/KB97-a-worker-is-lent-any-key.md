# KB97: while a command runs, its workers are lent any chunk's key

State: open

**Found by** a review of the limits that the documents admitted.

**How it shows.** A worker that is broken into can read any chunk while some command is connected to it, and can call a divergent replay exact.

**Cause.** A worker sends a chunk's header, and the command unwraps whatever it is sent.

**Why it is open.** These designs were only reasoned about; none was built.

- *Lend only the keys of the job's time.* A chunk has no time. Its key follows from its bytes, so that equal chunks encrypt alike, and a binary or a page that was stored last week is in today's checkpoints.
- *Lend only the keys of the job's plan.* The worker that leads a job makes its plan, so it would choose its own limit. The command would have to make each plan again, and fetch the header of each chunk in it, since a header does not name its chunk. That is possible, but is the work that was moved to the workers. A history also learns which segments it needs only from what the workers tell it.
- *Repeat a sample of tasks on another worker.* That finds a worker that lies often, and seldom one that lies about the one task that matters.

**Test.** `TestKnownIssueAWorkerIsLentTheKeyOfAChunkThatNoTaskNames` in `internal/worker`. No test shows a false answer being believed.
