# QM1: a paused server's recorded clients were called outside

State: fixed

**Found by** an independent test of the core.
**How it showed.** A server behind DNAT was paused for 12 s, and its client gave up after 2 s. The requests that ran late were `outside` at both ends.
**Cause.** Pairing wanted the accept within 5 s of the client's close. A connection can wait in the backlog for any time.
**Fix.** A later accept fits if the client read nothing, and the listener was not found empty in between. Such a pair ranks below one that fits in time, so a port that is used again loses no link.
**Test.** `TestAConnectionThatWaitedInTheBacklogIsNotOutside` in `internal/query/inspect`
**Cost.** 32 bytes for each socket while a window is written, with QM4.
