# TC5: archived time is refused once its group has been removed

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** With an archive, a group was drained and removed as documented. All the time for which it had existed was then refused for the whole fleet, though the archive had every byte.

**Cause.** A catalog opened the archives of the config's groups, and took the time of any other for expired.

**Fix.** A catalog with an archive adds a stand-in for each removed group that a manifest names: a group whose recorders list nothing, and whose time has all expired. The main group is asked for its chunks first, so the pull is audited. `settle` lets a group go once it is copied.

**Test.** The seeds of `TestAPinIsHeldJustIfItPullsAsItFirstDid`, in `test/deletion`, that have an archive and a group.

**Cost.** In such a fleet a command's first look at the recorders is made twice, and each look reads one more mark.
