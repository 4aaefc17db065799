# N: a rerun loses or repeats bytes whose tags were lost around a checkpoint

State: fixed

**How it showed.** A firewall dropped one tag in ten of a real bulk transfer. A rerun with a delay of 0 cut the stream short, gave a read other bytes, or failed with "this is a bug in Reprise". So did 0.3.
**Cause.** A rerun begins each end of a connection at its own checkpoint, and went by tags to say which bytes were then in flight, or already read. A read whose tag was lost waited for writes that a rerun does not make again; and writes that such reads had taken before the reader's checkpoint were delivered again.
**Fix.** Both are worked out from the checkpoints' counts of bytes. Of 27 such reruns, with 0, 10% and 40% of tags lost, none now differs.
**Test.** `TestARerunKnowsWhichBytesWereInFlightThoughTagsWereLost` in `internal/rerun/simkernel`
**Cost.** A rerun holds 24 bytes for each write between the first checkpoint that it resumes and the last (reasoned). Windows of 0.2 have no such counts.
**Checked.** Real streams older than the window were rerun with delays of 0 and 1 µs, and their reruns again: slow readers, sendfile, short writes, half-closes, resets, TLS, Unix streams and packets, live faults, a kill, and windows of 0.3. No byte was lost or repeated, as with 0.3. Three older bugs showed: [peeks](N-rerun-peeks-at-bytes-in-flight.md), [copied descriptors](N-rerun-of-a-copied-descriptor.md) and [tags that end](N-rerun-fails-where-tags-end.md).
