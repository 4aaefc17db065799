# D14: the log of a service with no boot id, or another, is deleted unread

State: fixed

**How it showed.** A service under `ProcSubset=pid` ran while its agent was down. Its time was sealed without it.
**Cause.** The agent took any dead ring without this boot's id for a relic of a power cut, at any time.
**Fix.** Such rings are dropped only by a collector that has no bookmark from this boot, and which therefore reports all earlier time as lost. Every other ring is read.
**Test.** `TestAProcessWithAStrangeBootIDIsRead` in `internal/host/collect`
**Cost.** None.
**Checked.** The change was read for siblings, and its case was run again and passed.
