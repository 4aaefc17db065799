# A3: a cluster that restarted ahead keeps the fleet broken for hours

State: partly fixed

**How it showed.** After S3 the fleet stayed broken with the wall clocks corrected. Restarting that site's recorders left processes failing with `event … is stamped 1152 µs before the one before it`.

**Cause.** Recorders only slewed back, at 1 ms a second. When a host did step back, its processes' stamps fell to the floor, which was just below their last committed events.

**Fix.** Recorders step back to a majority, and no longer leap to whichever few they hear first, which once took the whole fleet 60 s ahead. The collector ends such a hole only at a checkpoint that is in order. Sealing resumes once the fleet's time has passed the last cut of the cluster that was ahead, and a cut-off cluster may guess at most 2 minutes beyond its last cut. One on empty disks has no last cut, and cannot tell that it is not the first of a new fleet, so it still believes its wall clocks. That costs time, not order.

**Test.** `TestAWrongClockGivesWayOnlyToAMajority` and `TestACutOffClusterDoesNotGuessATimeFarFromItsLastCut` in `internal/fleettime`, `TestStampsThatFallBelowTheLogDoNotDamageIt` in `internal/collect`; open: `TestKnownIssueACutOffClusterOnEmptyDisksBelievesItsWallClocks` in `internal/fleettime`

**Cost.** Availability: a cluster whose recorders were all off for over 2 minutes, and which hears no majority of the fleet's, waits for the link before it records (reasoned).
