# N-tags-over-16-bytes: tags can take more than 16 bytes a message

State: partly fixed

**How it showed.** Causal metadata is promised to take 16 bytes a message at most. In 0.2, Larkspur took 22 on one machine, and a test between two took 43.
**Cause.** A tag that may be lost, and that anyone may send, must name its connection and have a MAC. Between machines each stood alone, in 40 bytes, and a connection began with about 400 more. gRPC also makes up to two writes for each message, half of them pings and window updates, and each write has a tag.
**Fix.** Short messages are strings of bits, hold only the low bits of each number, cover a change of epoch and a connection's first write, and are now used between machines. The MAC covers all that is implied, and guesses at it are limited ([N-short-tags-can-be-guessed](N-short-tags-can-be-guessed.md)). A write takes about 8 bytes over loopback and 10 to 13 between machines, and a connection begins with about 150. The test between two machines takes 13.3 bytes a message (measured).
**Tried.** What remains: a connection that carries under about 30 messages, datagrams, and gRPC between machines at two writes a message. A connection's two Hellos and two ends cannot fit the 32 bytes of one call, since their four MACs take that much; 0.1 took 63 a message there. Next: let two processes that have met name each other by a handle, and give datagrams a short form under it.
**Test.** `TestTagsBetweenMachinesAreSmall` in `test/fleet`; `TestTagsOverLoopbackAreShort` and `TestKnownIssueAConnectionForOneMessageTakesOver16Bytes` in `test/conformance`; `TestAShortMessageCanBeDecodedAgainstEachEarlierTag` in `internal/shim/tag`
**Cost.** Protocol: a service that was built by 0.2 and a later one treat each other as outside. Exactness: between machines a short tag depends on one of the three before it, or on the last alone if TCP has nothing in flight. After more losses than that, reads are unlinked for a round trip, until a long tag has been asked for. A tag holds 4 to 11 bits of its bytes' hash, where it held 8 or 28 (reasoned).
