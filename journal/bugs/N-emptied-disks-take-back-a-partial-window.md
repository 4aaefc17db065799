# N: time that could be pulled as partial is broken for a while, as recorders lose their disks

State: open

**How it showed.** Seed 2300492, one of 1,500 of a changing fleet. One recorder in each of two clusters lost its disk again and again, and a host was destroyed. Three seconds went from partial to broken (`it needs events that were never stored`), and were sealed in the end.
**Cause.** Not known.
**Tried.** Nothing yet. To try: see whether summaries that could not be read are taken for ones that were never stored.
**Test.** `TestKnownIssueEmptiedDisksTakeBackAPartialWindow` in `test/simulation`
**Cost.** None.
