# N-tags-dropped-within-a-machine: a read names a write that was refused

State: partly fixed

**How it showed.** A firewall rule dropped one tag in ten over loopback, while a client wrote faster than its server read. The window sealed and replayed, and `check` refused it: "it is a read of bulk.ed7648.2891, which is not a write".
**Cause.** On one machine a read uses an unsure tag whose hash fits, since the writer may not have run again yet to confirm it. That assumed that the only losses there are overflows, which the reader can count. A refused write is made again with the same bytes, so the hash fits.
**Fix.** An unsure tag names no read once any later message of its connection has come, decoded or not.
**Tried.** It remains if the correction and every later message up to the read are dropped, which is at least three in a row after a refusal, or if a sure write is cut short and two are dropped. The reader then sees just what it sees when the writer has been preempted. Using only confirmed tags, as between machines, would make a reader wait up to 1 ms whenever its wakeup preempts the writer (reasoned, and not built). Next: when a window is written, unlink any read that does not fit the write which it names, and pair it by offsets. Such a read already keeps its payload if its tag was unsure.
**Test.** `TestAnUnsureTagIsInDoubtOnceALaterMessageHasCome` in `internal/shim/live`; `TestKnownIssueTagsDroppedWithinAMachineLinkARefusedWrite` in `test/conformance`
**Cost.** None.
