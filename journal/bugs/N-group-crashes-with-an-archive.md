# N: a second group's recorders crashed if the fleet had an archive

State: fixed

**Found by** running `test/deletion` with its host on a second group. No release had this.
**How it showed.** Each of that group's recorders panicked at its first sweep.
**Cause.** The sweeper notes in the roster that there is an archive, unless its own last manifest says so. Only the main group has manifests, or an etcd.
**Fix.** Only the main group tends the roster. By reading, it also forgot hosts once its own part of their time was in the archive, though each group copies by that roster. It now waits for every group's.
**Test.** Seed 5 of `TestNothingIsGivenUpUntilItIsElsewhere` in `test/deletion`, and `TestARosterForgetsNoHostUntilEveryGroupHasArchivedItsTime` in `internal/store/recorder`.
