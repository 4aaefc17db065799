# Two racing hosts moved the fleet's time, though they disagreed

State: fixed

**Found by** restoring a case that a second reader [had missed](../test-review.md#tests-of-08-that-a-second-reader-found-weaker) in `TestAWrongClockMovesNoRecorder`.

**How it showed.** Of three hosts, one ran 40 s ahead and one 80 s while they were cut off. The recorders and the third host stepped 40 s ahead.

**Cause.** Recorders follow a majority of hosts that ran ahead, since that is what their own pause looks like. The count did not ask whether those hosts were ahead by the same time, as they would be after a pause.

**Fix.** Only the largest set of a recorder's hosts that agree within 8 s counts as ahead. Another has no vote once it has kept its lead for 3 s. Until then it counts as silent, since its call may have been held up during a real pause.

**Left.** Hosts of different clusters are not compared, since recorders exchange only a count and a median.

**Test.** The case "two of three race, and disagree", in `internal/fleettime`.
