# TC7: rebuilt recorders seal time without the hosts that only the archive knows

State: fixed

**Found by** a test of the archive.

**How it showed.** After a rebuild, with an old host's agent not yet back, `windows` and `status` called time sealed that `pull` rightly refused.

**Cause.** The planner and the sealer did without the archive, so as never to wait for it, and stored their seals all the same.

**Fix.** They judge with each archive's last mark, which is read in the background every ten minutes. An old mark will do, since those hosts joined before the rebuild. Reading it at every turn, as other readers do, would be several requests a second for each group.

**Test.** `TestRecordersSealNoTimeWithoutTheArchivesHosts` in `internal/store/catalog`.

**Cost.** A recorder waits up to 20 s for the archive as it starts to judge, and stores no plan until it has read each mark once.
