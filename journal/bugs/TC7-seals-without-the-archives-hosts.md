# TC7: rebuilt recorders seal time without the hosts that only the archive knows

State: fixed

**Found by** a test of the archive.

**How it showed.** After a rebuild, with an old host's agent not yet back, `windows` and `status` called time sealed that `pull` rightly refused.

**Cause.** The planner and the sealer did without the archive, so as never to wait for it, and stored their seals all the same.

**Fix.** They judge with each archive's mark, and keep the last one while the archive is slow or away. The first fix [let a mark grow too old](TD4-group-seals-with-an-old-mark.md).

**Test.** `TestRecordersSealNoTimeWithoutTheArchivesHosts` in `internal/store/catalog`.

**Cost.** A recorder waits up to 20 s for the archive when it first judges, and stores no plan until it has read each mark once.
