# N-unix-packets-taken-for-outside: recorded processes on a Unix packet socket take each other for outside peers

State: fixed

**How it showed.** Over `unixpacket` (SOCK_SEQPACKET), both ends had the peer `outside`, `why` said `unknown`, and a rerun lost the requests that followed its change.
**Cause.** The shim tagged no such socket and did not list it in a checkpoint. A rerun took a new one for a datagram socket, and an inherited listener for a device.
**Fix.** It is tagged and rerun as a stream whose reads and writes are never made shorter. An empty packet, or one that does not fit its read, has no place in the count of bytes, and ends that connection's tags. Pairing afterwards was not used, since it leaves a rerun with two outside peers.
A server's `recvmsg` on any tagged Unix connection also returned the name that the shim gives the client's end. That is now hidden, as it was from `accept`.
**Test.** `TestPacketsOnAUnixSocketAreLinkedAndRerun` and `TestSocketsAnswerAsInStockGo/packets` in `test/conformance`
**Cost.** A tag for each packet, as on other streams. A checkpoint's descriptors have a new trait, which 0.3 ignores. What an earlier version recorded stays outside, and its reruns list their accepts as assumed.
**Checked.** Twelve kinds of exchange (empty, truncated, peeked, measured, discarded and long packets, descriptors, credentials, full buffers), under injected delays, against stock, outside and 0.3.0 peers. No delay merged or split a packet. It found [a divergence](N-discarded-packet-keeps-its-tag.md), [long packets split](N-long-packet-is-split.md), [refused reruns](N-rerun-fails-where-tags-end.md) and [wrong ones](N-rerun-repeats-peeked-bytes.md).
