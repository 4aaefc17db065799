# N-long-packet-is-split: a packet of over 1 MiB on a Unix socket is split or truncated

State: fixed

**How it showed.** With a large send buffer, one write became several packets of 1 MiB, and a read lost the end of a long one. A write that stock Go fails with EMSGSIZE succeeded. 0.3.0 does the same.
**Cause.** Every call on a socket was cut to what one record holds, which is harmless only on a stream.
**Fix.** Such a call is made whole, in a hole (`live/packets.go`). A read with that much room first measures the packet, so short ones are still recorded.
**Test.** `TestALongPacketIsNeitherSplitNorTruncated` and `TestSocketsAnswerAsInStockGo/roomyreads` in `test/conformance`. The first needs `net.core.wmem_max` of 1 MiB or more to show the bug.
**Cost.** A hole for each such packet, and for a blocking `recvmsg` that has room for one and must wait. Up to five more system calls for a call with over 1 MiB of room (reasoned).
