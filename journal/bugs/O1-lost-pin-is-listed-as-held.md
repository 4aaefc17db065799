# O1: a pin is lost with a cluster, and still listed as held

State: partly fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** With no archive, a cluster lost every disk and was rebuilt. It copied the others' pins, so `pin list` showed the pin as held everywhere.

**Cause.** The list went by the pins alone.

**Fix.** `pin add` stores the seals of its time, and says if there is no archive. `pin list` judges again what is in doubt, names a cluster that has lost its part, and exits 1.

**Test.** `TestAPinIsNotHeldByAClusterThatHasLostItsData` in `internal/store/catalog`.

**Cost.** `pin add` takes as long as listing its time, up to 30 s.

The team's server lists the pins each minute, and says if one was removed: `TestAPinThatIsRemovedIsNoLongerShownAsHeld`.

## The loss itself (KB1)

**Cause.** With no archive, all copies of a cluster's data were on its own recorders.

**Fix.** Each group [copies its pinned time](../copying-pins.md) and its audit log to the next cluster, by default. Readers use that copy as they would an archive.

**Test.** `TestAPinOutlivesItsCluster`, `TestACopyIsKeptJustAsLongAsItsPin`, `TestAnEmptiedHolderGetsItsCopyAgain` and `TestAnAuditLogOutlivesItsCluster` in `internal/store/catalog`.

**Cost.** Pins take twice the room, and cross between regions once. `pin add` waits up to 20 s for the copy.

**Left.** Time that is not pinned is still lost with its cluster, as `TestKnownIssueUnpinnedTimeIsLostWithItsCluster` shows. To copy all of it would double every disk and send all data between regions, which the archive does at a fraction of the price. A fleet of one cluster has no second place but an archive.
