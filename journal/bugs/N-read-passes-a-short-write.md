# N-read-passes-a-short-write: a read takes more bytes than its write had

State: fixed

**How it showed.** A client with `TCP_NOTSENT_LOWAT` wrote 500 kB at a time to a server on the same busy cores. One window in six was refused as damaged: "it reads 303551 bytes from offset 0 of c.2797, which wrote only 196449". After 0.2 this still happened between machines, if the correction and the next tag were both lost.
**Cause.** A tag is sent before its write, and corrected if the kernel takes less. A reader that misses the correction and the next tag cannot tell: the next write usually holds the very bytes that were left over.
**Fix.** A read takes only the bytes that were queued before it looked at the tags. On one machine the reader knows of every loss ([but for a firewall's](N-tags-dropped-within-a-machine.md)), and does not use the last tag before an overflow, or while a flood keeps it from emptying its queue. Between machines the writer prevents it. It counts `TCP_NOTSENT_LOWAT` and its sysctl, and [the overhead of small segments](N-small-window-makes-a-hole.md), and marks unsure any write that they could cut short; such a tag is used only once confirmed. If the kernel cuts a write short for another reason, such as a shortage of memory, the writer takes back that write's record and begins a hole there. So it does for each later write whose bytes take the place of the rest, so no sealed window holds a write that a reader may name wrongly.
**Test.** `TestALostCorrectionCannotJoinTwoWrites`, `TestWritesInThePlaceOfAShortOneAreInAHole`, `TestAReadStopsAtTheEndOfAWriteThatWasCutShort` and `TestAnUncorrectedTagNamesNoRead` in `test/conformance`. The first replaces the test of the known issue, in which the test played the writer and the reader had nothing to go by.
**Cost.** Sealed time: a hole in the writer until its next checkpoint, about a second, and in a reader of that write until the next epoch. The writer then marks all its tags to other machines unsure for 10 minutes, so no other write is cut short unannounced in that time; a slow reader can prolong the hole until the rest of that one, at most 1 MB, has been sent. Size: a long tag and a confirmation for each unsure write. Speed: one `getsockopt` for each connection, and a read of the sysctl every 10 s. All reasoned.
**Checked.** If the reader was slow, the rest of the bytes went after the hole had ended, in sealed writes that a reader could still take for the first. They are now in a hole too. Writes of up to 1 MB to slow readers on another machine sealed and replayed, except [to a very small window](N-small-window-makes-a-hole.md), which is fixed.
