# N: the roster fills the operator's etcd

State: fixed

**How it showed.** 333 hosts used up a quota of 128 MiB in 1,380 cuts, and then every client's writes failed. A roster of about 15,000 past hosts did not fit in one request. Nothing cleared the alarm of an embedded member.
**Cause.** Every cut wrote the whole roster, and nothing compacted the history.
**Fix.** etcd holds only the cut and the changes of the last few seconds. Each recorder compacts after writing 1 MiB, up to its previous compaction. An embedded member that is full compacts, defragments and disarms itself ([membership.md](../membership.md)).
**Test.** `TestCutsDoNotFillEtcd`, `TestARosterMayBeLargerThanARequest` and `TestAFullMemberRecovers` in `internal/store/roster/etcd`.
**Cost.** Compaction also drops other clients' old revisions, from about two hours back at one cut a second. A recorder lists the stored rosters again after each lost race.
