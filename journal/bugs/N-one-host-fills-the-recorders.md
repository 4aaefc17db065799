# N: one host can fill its cluster's recorders

State: partly fixed

**How it showed.** One agent's certificate stored chunks until the disk was full, and another host's were then refused. So no later time is sealed. What was sealed stays, unless `keep_size` is set: then the oldest windows that are not pinned expire to make room.
**Cause.** Each call and connection has limits, but nothing bounded a host's total.
**Fix.** With `reprise recorder --host-quota SIZE`, the index notes which host first sent each item, until that is deleted, and a host whose items take SIZE can add none. The count outlasts a restart, and a copy from a peer counts too. So a host cannot fill a disk, or make a window expire, while the quotas of all hosts fit in the disk and in `keep_size`. It is refused as by a full disk, with an error that names the flag. Its agent spools and tries again, so its time is open and then partial or a hole, and is never sealed without it. The flag is refused unless `remove_after` is 0, since that host could otherwise be removed as silent. [Chunks can no longer be dated so that they never expire](N-summary-dated-far-ahead.md).
**Tried.** There is no quota by default, and none can be right. Take two runs in which one host sends the same sizes at the same times. In one it has the fleet's large service, whose data levels off just under the size of the disk, or is meant to push out older windows under `keep_size`. In the other it sends noise, and does not stop. Chunks are encrypted, so a recorder sees no difference until the room is gone. Any rule that refuses the second host earlier also refuses the first, and nothing is sealed while one host is refused. That holds for a fixed share, for a bound on the rate, and for a share that applies only to a nearly full disk. Deleting one host's data first loses the same windows, since a window needs every host. Only the operator knows what a host should need. Nothing is left to try.
The quota has two gaps that a host cannot bring about. Items that came before the flag was set are not counted. Nor are those that are indexed again from the packs: about one pack of 64 MB after a crash, and all after damage to the index.
**Test.** `TestAHostOverItsQuotaIsRefusedAndNoOtherIs`, `TestAQuotaOutlastsARestart`, `TestWhatARecorderCopiesCountsAgainstTheQuota`, `TestAQuotaReturnsAsItemsExpire` and `TestAQuotaIsRefusedWhereASilentHostWouldBeRemoved` in `internal/recorder`; for the default, `TestKnownIssueOneHostCanFillTheRecorders`
**Cost.** With a quota, reasoned: about 60 bytes of index for each item, which are read at each start, and nothing is sealed while an honest host is over it. In 0.4 the quota was what a host could send in `keep_for`. It is now what it can have stored, pinned data included, so raise one that was tight. Protocol: one more field in the answer to `Get`, which 0.4 ignores.
**Checked.** In a fleet of two hosts, the time after one reached the quota of 0.4 was open and then partial, `pull` refused it, and `status` gave the error. `TestAQuotaReturnsAsItemsExpire` lacked one check of the test that it replaced, that a quota which has returned can be used up again; it now has that. In a fleet, nine calls were made with each role's certificate and with none, and each that the role may not make was refused. With a quota of 20 MiB and a host that never stopped, three recorders held 20 MiB each, and the same after clean restarts. They held 27 after each was emptied in turn, since a disk takes more while it is refilled, and its peers copy that. Each round of kills added about 25, by the gap above.
