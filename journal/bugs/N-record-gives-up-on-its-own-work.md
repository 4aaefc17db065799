# N-record-gives-up-on-its-own-work: `reprise record` discards a recording that takes it over a minute to finish

State: fixed

**How it showed.** Found by a developer's run of the tests. `TestExactWithAnOutsidePeer` failed once for `crowd`, `grpc` and `grpctls` at a load average of 1,000, and that log was lost. With those six subtests confined to a tenth of a core,
four failed with "collecting the end of the recording: context deadline exceeded". The other two met the test's own limit of two minutes for a command.
**Cause.** One minute bounded all that follows the command's end. It was meant for an image's writer that has been stopped, but it also ran while the recorder stored the images and events that were left.
**Fix.** Only time in which there is nothing to store counts (`collect.Config.WriterWait`).
**Test.** `TestDrainGivesUpOnAWriterButNotOnItsOwnWork` in `internal/host/collect`
**Cost.** `record` takes as long to end as its backlog needs. A machine that is starved enough still fails those tests, by their own limit.
