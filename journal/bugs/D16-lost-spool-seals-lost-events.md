# D16: a lost spool's hole is put too early when stamps are ahead

State: fixed

**How it showed.** With stamps 4 s ahead, the time of the lost events was sealed without them.

**Cause.** `seal.notAfter` bounded a lost event by its host's next promise, which is a clock reading.

**Fix.** Each report carries the stamp of its latest event, and a loss lasts until that. Raising the promise to the latest stamp was rejected, since it lets one process drag the stamps of its whole host.

**Test.** `TestLostEventsArePlacedByTheirOwnStamps` in `internal/seal`, `TestAReportGivesItsLatestStamp` in `internal/host/collect`

**Cost.** Format: summaries have a new letter and new fields, about 8 bytes a report before compression (reasoned). Those of 0.1 are still read; 0.1 cannot read the new ones, so upgrade recorders and clients before agents.

**Checked.** The case passes, and so do 2,048 seeds of the simulation, in which agents lose their disks.
