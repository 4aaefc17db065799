# O39: a delay can run over on a stream from outside

State: open

**Found by** a review of the limits that the documents admit.
**How it shows.** Of 20 writes that come 50 ms apart during one hold, the first is held as if it had come with the second.
**Cause.** The kernel does not say when a stream's bytes came. The driver notes up to 16 arrivals, and joins neighbours beyond that. Bytes whose arrival it did not see are timed from when they are first read.
**Tried.** Nothing more. A longer list moves the limit, and costs memory in every socket.
**Test.** `TestKnownIssueADelayRunsOverOnABusyOutsideStream` in `internal/shim/live`
