# TC8: `status` hides a gap in a second group's archive

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** A group other than the main one lost its disks before some time was copied. `status` listed no gap.

**Cause.** It left out such a group's skipped time, which had every move of a host in it.

**Fix.** As [SC5](SC5-a-false-gap-in-the-archive.md): a gap is what no group has, and is listed whichever group found it.

**Test.** `TestTheGapsAreWhatNoGroupHas` in `internal/store/archive`.

**Cost.** None.
