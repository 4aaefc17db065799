# SC5: the archive has a false gap after a host has moved

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** After a drain, `status` listed all the time that a host had spent in the group as a gap, though it could be pulled from the archive alone.

**Cause.** Each group has an archive of its own, and a jump in a machine's promises there was taken for a loss. For the same reason `status` left out the other groups' jumps, real or not.

**Fix.** A jump is kept by machine, as `unsettled`, until every other group has copied that time. What none of them has is then a gap, in any group. It is settled by the copier and not by `status`, since marks forget the machines that the roster does.

**Test.** `TestTheGapsAreWhatNoGroupHas` in `internal/store/archive`.

**Cost.** Marks have two new fields. A false gap that an earlier release stored stays, since it does not say whose it was.
