# N: one host can fill its cluster's recorders

State: partly fixed

**How it showed.** One agent's certificate stored chunks until the disk was full, and another host's were then refused. So no later time is sealed. What was sealed stays, unless `keep_size` is set: then the oldest windows that are not pinned expire to make room. By reading, chunks that a summary dates far ahead do not expire either, even once the certificate is revoked.
**Cause.** Each call and connection has limits, but nothing bounds a host's total. A chunk is named by its hash and stored once, and a disk does not note whose it is.
**Fix.** `reprise recorder --host-quota SIZE` lets each host send that much at once, and as much again in each `keep_for`. Items that the disk already holds are not counted. A host that is over its quota is refused as by a full disk, with an error that names the flag. Its agent spools and tries again, so its time is open and then partial or a hole, and is never sealed without it. The flag is refused unless `remove_after` is 0, since that host could otherwise be removed as silent: its reports prevent that, but not if two machines run under its name.
**Tried.** There is no quota by default. A fixed share is wrong for an ordinary fleet, in which one host may write nearly everything, and a fleet of one host writes all of it. A bound on the rate would slow an agent that ships its spool after an outage. Either would refuse honest data, and one host can keep time from being sealed anyway, by reporting a hole.
The count is in memory, so it begins afresh when a recorder restarts or its config changes. Recorders copy from each other, so a host that sends other chunks to each gets a quota for each. Chunks that are dated far ahead still pile up, at that rate.
Left to try: a count on the disk, which needs each chunk's owner in the index and in what recorders copy from each other; and a bound on how far ahead a summary may date its chunks, which must allow for a wrong clock.
**Test.** `TestAHostOverItsQuotaIsRefusedAndNoOtherIs`, `TestAQuotaIsRefusedWhereASilentHostWouldBeRemoved` and `TestAQuotaReturnsWithTime` in `internal/recorder`; for the default, `TestKnownIssueOneHostCanFillTheRecorders`
**Cost.** None by default. With a quota, reasoned: one more look in the index for each item, and nothing is sealed while an honest host is over it.
**Checked.** In a fleet of two hosts, the time after one reached its quota was open and then partial, `pull` refused it, and `status` gave the error. The known issue's test stages and asserts what it did before the quota.
