# TI6: a Job on a new node is sealed away while the controllers are down

State: fixed

**Found by** a test on a real cluster.

**How it showed.** A node joined, and ran a labelled Job to its end, while both controllers were away. That time was then sealed, and the window named neither.

**Cause.** The census passed over a life whose node was not awaited, and no node is declared for a pod that has ended. A controller also knew nothing of pods that were deleted before it started, and yet spoke for all earlier time.

**Fix.** An ended life on such a node is missing. A controller's census names the time that it did not watch, and agents list as `unwatched` whatever of that they had yet to state. Pods that come and go between two censuses are now seen too.

**Test.** `TestACensusNamesAJobThatEndedOnANewNodeAndTheTimeThatNobodyWatched` in `internal/platform/kube/members`.

**Cost.** A controller's first census comes 3 s later, so that a rolling restart names no time.
