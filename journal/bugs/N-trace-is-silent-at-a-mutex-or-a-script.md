# N: a trace was silent at a mutex, a script or a sorted set

State: fixed

**Found by** a review of the limits that the manual stated.
**How it showed.** A request that waited for a mutex while another filled a cache had no call, and no caveat. So had one that queued a job by `ZADD` or a script, and so had that job's calls. JetStream's next pull was shown as the work of the last record.
**Cause.** No note told who ended a wait for a lock. An operation with no decoded record was taken to have none. A pull was taken for any other publishing.
**Fix.** A contended mutex's release is noted, and the calls that its holders had under way during the wait are uncertain. A script or a `ZADD` is named as missing, with its process and time. So is the read before a call for no request. A pull is no record's work.
**Test.** `TestATraceHasItsWorkOrSaysWhereItStopped` in `test/verdicts`.
**Cost.** A script that queues nothing, such as a rate limiter's, is named too. The messages level logs a note for each contended lock. The mutex needs a rebuild.
