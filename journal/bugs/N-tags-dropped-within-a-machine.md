# N-tags-dropped-within-a-machine: a read names a write that was refused

State: fixed

**How it showed.** A firewall rule dropped one tag in ten over loopback, while a client wrote faster than its server read. The window sealed and replayed, and `check` refused it: "it is a read of bulk.ed7648.2891, which is not a write".
**Cause.** On one machine a read uses an unsure tag whose hash fits, since the writer may not have run again yet to confirm it. That assumed that the only losses there are overflows, which the reader can count. A refused write is made again with the same bytes, so the hash fits.
**Fix.** An unsure tag names no read once any later message of its connection has come, decoded or not. If all of those were dropped too, the read has kept its payload. When a window is written, a read that does not fit the write which it names is then linked by its offset, and `check`, `why` and the links follow that link. That is done for each connection on which a write was refused or cut short, and the record of a short write now shows it. A read under a sure tag keeps no payload, so if the kernel cuts that write short, the write begins a hole, as it did only between machines. Tags on one machine are marked unsure for the same reasons as those, so this takes a shortage of memory.
**Test.** `TestAnUnsureTagIsInDoubtOnceALaterMessageHasCome` in `internal/shim/live`; `TestAReadThatNamesARefusedWriteIsLinkedToTheTrueOne` and `TestAReadThatPassesAShortWriteIsLinkedThoughNoneWasRefused` in `internal/query/inspect`; `TestALostCorrectionCannotJoinTwoWritesOnOneMachine` in `test/conformance`
**Cost.** Sealed time: on one machine too, a write that had room and is cut short makes a hole, though its correction has nearly always arrived; that process then marks all tags unsure for 10 minutes. `pull` reads the logs of a connection twice more if one of its writes was refused or cut short. Format: such a write's `Offset` is its announced size. All reasoned.
**Checked.** Real bulk transfers ran through a firewall that dropped 10% and 40% of their tags. Each read that named a refused or shortened write had kept its payload and was linked again, and all six windows passed `check` and replayed. With no loss, no tag was overridden. [A rerun still went by the tag](N-rerun-goes-by-a-wrong-tag.md), which is fixed. A review looked for holes in ordinary traffic: 1.7 GB in 1,370 connections over loopback TCP, Unix streams and Unix packets, in writes of 1 byte to 8 MB, with small buffers, small segments, Multipath TCP, and readers that were slow, stalled or left early. There was none, and both windows passed `check` and replayed.
