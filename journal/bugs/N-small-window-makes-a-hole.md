# N-small-window-makes-a-hole: bulk writes to a small window make a hole

State: fixed

**How it showed.** A client wrote up to 1 MB at a time to a slow server on another machine, whose `SO_RCVBUF` was 1,024. Four seconds could not be sealed: "the kernel cut short a write that had room". It came with the fix of [N-read-passes-a-short-write](N-read-passes-a-short-write.md), and no release had it.
**Cause.** A write was taken to fit if it needed under half of the free buffer. The kernel counts about 900 bytes for each segment, which is more than the other half if a small window or MTU makes the segments small.
**Fix.** The tag of a write to another machine is marked unsure unless the write fits with 1,280 bytes for each segment. The same traffic then sealed throughout, and replayed.
**Test.** `TestAWriteToASmallWindowMakesNoHole` in `test/conformance`
**Cost.** One `getsockopt` for each such write that needs over a 28th of the free buffer (reasoned).
