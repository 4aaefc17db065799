# N-tags-over-16-bytes: tags can take more than 16 bytes a message

State: partly fixed

**How it showed.** Causal metadata is promised to take 16 bytes a message at most. In 0.2, Larkspur took 22 on one machine, and a test between two took 43.
**Cause.** A tag that may be lost, and that anyone may send, must name its connection and have a MAC. Between machines each stood alone, in 40 bytes, and a connection began with about 400 more. gRPC also makes up to two writes for each message, half of them pings and window updates, and each write has a tag.
**Fix.** Short messages are strings of bits, hold only the low bits of each number, cover a change of epoch and a connection's first write, and are now used between machines. The MAC covers all that is implied, and guesses at it are limited ([N-short-tags-can-be-guessed](N-short-tags-can-be-guessed.md)). A write takes about 8 bytes over loopback and 10 to 13 between machines, and a connection begins with about 190. Over loopback, a datagram that goes to the same socket as its sender's last one to that process takes 14 or 15, where it took 83. Measured, in bytes a message: 13.3 in the test between two machines; for Larkspur in windows of 8 s, 11 with 12 processes (14.5 in 0.2) and 17.4 with 60 (18 to 22), where gRPC made two writes a message and the window counted the start of every connection, or 16.4 over 20 s; and 14 to 15 for 12 processes on three machines.
**Tried.** What remains: a connection that carries under about 30 messages, gRPC at two writes a message, and other datagrams, which take about 60. A connection's two Hellos and two ends cannot fit the 32 bytes of one call, since their four MACs take that much; 0.1 took 63 a message there. Two writes of 8 bytes leave no room for a shorter MAC to be sound, and a write without a tag would have no order. Short tags for datagrams between machines were rejected: a sender hears late of a restart, and what it sent meanwhile would be misordered. Left to try: let two processes that have met name each other by a handle. That would halve a connection's start, so that about 15 messages would repay it, and could not bring one call within the limit. It changes the protocol, and has not been built.
**Test.** `TestTagsBetweenMachinesAreSmall` in `test/fleet`; `TestTagsOverLoopbackAreShort` and `TestKnownIssueAConnectionForOneMessageTakesOver16Bytes` in `test/conformance`; `TestAShortMessageCanBeDecodedAgainstEachEarlierTag` in `internal/shim/tag`; `TestDatagramsOverLoopbackHaveShortTagsAndRecoverFromALoss` in `internal/shim/live`
**Cost.** Protocol: a service that was built by 0.2 and a later one treat each other as outside. Exactness: between machines a short tag depends on one of the three before it, or on the last alone if TCP has nothing in flight. After more losses than that, reads are unlinked for a round trip, until a long tag has been asked for. With one tag in 64 dropped between three machines, Larkspur replayed exactly, and had about one more unpaired delivery for each lost tag (measured, with no delay on the link). A tag holds 4 to 11 bits of its bytes' hash, where it held 8 or 28, and a datagram's holds 52 where it held 64. After an overflow, datagrams are unlinked until their sender has been asked for a long tag (reasoned).
**Checked.** Between two machines 10 ms apart, with clocks 200 ms apart, 5% of tags were dropped, 5% repeated up to 0.5 s later and 5% held for up to 20 ms. With busy, idle, short and bulk connections, 42,885 deliveries sealed and replayed exactly. Low bits that wrap round fail the MAC, which covers the whole numbers. The MAC [did not cover the direction](N-short-tag-reflected.md), which is fixed. A proxy that changes bytes and keeps both addresses and ports now passes a write's hash up to one time in 16 (reasoned).
