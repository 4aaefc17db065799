# A3: a cluster that restarted ahead keeps the fleet broken for hours

State: fixed

**How it showed.** After S3 the fleet stayed broken with the wall clocks corrected. Restarting that site's recorders left processes failing with `event … is stamped 1152 µs before the one before it`.

**Cause.** Recorders only slewed back, at 1 ms a second. When a host did step back, its processes' stamps fell to the floor, which was just below their last committed events. A recorder on an empty disk has no last cut to check its wall clock against, and founded the time all the same, even for peers that had one.

**Fix.** Recorders step back to a majority, and no longer leap to whichever few they hear first. The collector ends such a hole only at a checkpoint that is in order. A cut-off cluster may guess at most 40 s beyond its last cut. A recorder with no last cut founds a time only if it hears a majority of the fleet's recorders.

**Test.** `TestAWrongClockGivesWayOnlyToAMajority`, `TestACutOffClusterDoesNotGuessATimeFarFromItsLastCut` and `TestACutOffClusterOnEmptyDisksDoesNotBelieveItsWallClocks` in `internal/fleettime`, `TestStampsThatFallBelowTheLogDoNotDamageIt` in `internal/host/collect`

**Cost.** Availability: a new fleet records only once a majority of all its recorders are up. A cluster whose recorders were all off for over 40 s or emptied, and which hears no such majority, waits for the link (reasoned).

**Checked.** `TestAWildClockThatStartsFirstFoundsNothing` keeps its three cases for recorders with a last cut, and fails if too few may found a time. New fleets of one, two and three clusters, started in either order, sealed once all were up.
