# N-tags-dropped-within-a-machine: a read names a write that was refused

State: partly fixed

**How it showed.** A firewall rule dropped one tag in ten over loopback, while a client wrote faster than its server read. The window sealed and replayed, and `check` refused it: "it is a read of bulk.ed7648.2891, which is not a write".
**Cause.** On one machine a read uses an unsure tag whose hash fits, since the writer may not have run again yet to confirm it. That assumed that the only losses there are overflows, which the reader can count. A refused write is made again with the same bytes, so the hash fits.
**Fix.** An unsure tag names no read once any later message of its connection has come, decoded or not. If all of those were dropped too, the read has kept its payload. When a window is written, a read that does not fit the write which it names is then linked by its offset, and `check`, `why` and the links follow that link.
**Tried.** It remains if a write that had room is cut short and two messages in a row are dropped, since that read keeps no payload; or if a write is cut short on a connection where none is refused, which the log does not show. `check` refuses such a window, so no answer is wrong. Next: make a hole of such a write, as is done between machines.
**Test.** `TestAnUnsureTagIsInDoubtOnceALaterMessageHasCome` in `internal/shim/live`; `TestAReadThatNamesARefusedWriteIsLinkedToTheTrueOne` and, for what remains, `TestKnownIssueASureWriteThatIsCutShortIsMisnamed` in `internal/inspect`
**Cost.** `pull` reads the logs of a connection twice more if one of its writes was refused (reasoned).
**Checked.** Real bulk transfers ran through a firewall that dropped 10% and 40% of their tags. Each read that named a refused or shortened write had kept its payload and was linked again, and all six windows passed `check` and replayed. With no loss, no tag was overridden. [A rerun still went by the tag](N-rerun-goes-by-a-wrong-tag.md), which is fixed.
