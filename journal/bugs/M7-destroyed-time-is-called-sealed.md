# M7: time that restored recorders lack is called sealed

State: fixed

**Found by** an independent test of backup and restore.

**How it showed.** All of a cluster's recorders were restored from a backup. `windows` called the time since the backup sealed, by the other cluster's stored seals, and `pull` waited for it.

**Cause.** A stored seal was believed unless the cluster had forgotten a host, and a backup remembers its hosts.

**Fix.** Recorders lose their seals together with their data. So a cluster now stores which seals it got by relay, and only the others show that it has the data. Sealed time for which neither a cluster's own seals nor its archive vouch is judged again. It is lost if that fails although the recorders are sure of what they hold and the archive was read. Recorders that are merely down take back no seal.

**Rejected.** Looking for a long step between two cuts misses a quick restore. Checking only that promises cover the time misses the seconds before a loss, whose watermark or checkpoint was in it.

**Test.** `TestSealedTimeThatRecordersComeBackWithoutIsLost` in `internal/store/catalog`.

**Cost.** Lost time is judged at each listing, as broken time is. A stored seal has a new field, which 0.6 ignores. 0.6 did not say which seals it relayed, so its time is judged again at each listing, unless the archive vouches for it: `TestASealThatAnEarlierReleaseRelayedIsJudgedAgain`.
