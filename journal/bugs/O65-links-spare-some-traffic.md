# O65: the stand-in's delays and cuts spare some traffic

State: partly fixed

**Found by** a review of the limits that the documents admit.
**How it shows.** Such a socket reads across a link that is cut.
**Cause.** The receiver's driver holds input. It can do so only if it can wake the reader, and a tag beside the bytes names the sender's cluster.
**Tried.** Holding in a service's own epoll set, which works for one set; see [N-faults-miss-an-own-epoll.md](N-faults-miss-an-own-epoll.md). Nothing was tried for the rest. To hold at the sender would lose confirmed writes when that is killed.
**Fix.** `link cut` judges the cut as a partition, by the hosts' reports of their traffic. It names what it spares, and exits 1: `TestACutFailsForAStreamThatNoTagNames` in `test/fleet`.
**Left.** That traffic still passes, and so does such traffic that begins after the command. Delays are not judged.
**Test.** `TestKnownIssueACutLinkSparesASocketOutsideGosPoller` in `internal/shim/live`
