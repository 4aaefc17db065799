# O65: the stand-in's delays and cuts spare some traffic

State: partly fixed

**Found by** a review of the limits that the documents admit.
**How it shows.** Such a socket reads across a link that is cut.
**Cause.** The receiver's driver holds input. It can do so only if it can wake the reader, and a tag beside the bytes names the sender's cluster.
**Tried.** Holding in a service's own epoll set, which works for one set; see [N-faults-miss-an-own-epoll.md](N-faults-miss-an-own-epoll.md). Nothing was tried for the rest. To hold at the sender would lose confirmed writes when that is killed.
**Fix.** `link cut` judges the cut as a partition, by the hosts' reports of their traffic. It names what it spares, and exits 1: `TestACutFailsForAStreamThatNoTagNames` in `test/fleet`.
**Since (KB22).** A cut loses the tagged datagrams of any socket that does not block, since to discard one needs no way to wake its reader. `link heal` judges the link too, so traffic that began during the cut is named, and so is what a delay spares. That adds up to 1 s to the command, after the link is healed, if no recorder answers.
**Left, and why.** A stream or a delay needs a hold. A read that fails with `EAGAIN` while the kernel says that the socket is ready spins a level-triggered loop, and hangs an edge-triggered one; a read that sleeps holds up the loop's other sockets. A socket that blocks has no tags, so its sender is not known. A proxy's own connection is in no cluster. The kernel's filters would reach all three, but need root and an address for each cluster, and a stand-in's services listen where they like. None of those was built.
A cut with `--for` has no `link heal`, and nobody is told of a delay who does not ask.
**Test.** `TestACutLinkLosesTheDatagramsOfASocketOutsideGosPoller` and, for what is left, `TestKnownIssueALinksDelaySparesASocketOutsideGosPoller` in `internal/shim/live`
