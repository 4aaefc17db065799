# TD4: another group's recorders seal without the hosts that only the archive knows

State: fixed

**Found by** a test of the fix for [TC7](TC7-seals-without-the-archives-hosts.md).

**How it showed.** Only a cluster's main group was rebuilt. The other group's planners then sealed time without a running host that had joined a few minutes before.

**Cause.** They kept a mark for ten minutes, on the wrong guess that a rebuild restarts whoever judges.

**Fix.** A main group's mark serves for 2 s, which is less than a rebuild takes. It is read when a judge looks, which waits a second for it unless the archive has been slow. Watching the manifests for a rebuild would not do: a judge may never have seen the host that they forgot.

**Test.** `TestAJudgeThatOutlivesARebuildLearnsTheArchivesHosts` in `internal/store/catalog`.

**Cost.** The recorder that seals a large fleet reads each cluster's mark every 2 s, and a planner does at each look. That is about three requests each.
