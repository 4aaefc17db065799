# N-caller-behind-a-named-proxy: time was sealed as a whole though a service on a removed host called through a named proxy

State: fixed

**How it showed.** By reading, and then in a test of the seal. The receiver's socket has the proxy's address, which is a named outside peer, and its reads have no tags. So nothing in a summary said that the requests came from a process of this fleet.
**Fix.** A run lists its `Callers`: the senders of the requests that it knew only by their headers (section 6 of a summary). If a caller's host has been removed and it had not exited, or no host reports it, the run's time is `partial`. No other process is held back. While any summary of the next 10 s is awaited, an unknown caller leaves that time open, since it may just have been born.
**Rejected.** Putting them in `Run.Heard`: a header has no write number. Counting replies: a proxy's cache can hold one from a process that ended long ago, and time would be partial for as long as it did.
**Replies.** A run also lists its `Answerers`. They count like callers once any host has been removed, and before that not at all: a sender that no host reports can then only have ended long ago. So in a fleet that has removed a host, a cache that serves the reply of a process which ended over two run-ups ago keeps that time partial. A reply's tag could name its request, which would tell a cached reply exactly, for 4 more bytes.
**Test.** `TestACallerOnARemovedHostKeepsItsCallsFromBeingSealed` and `TestACallerIsAwaitedAndThenMissingIfNoHostReportsIt` in `internal/seal`; `TestARunListsTheCallersThatOnlyAHeaderNames` in `internal/format`; `TestAServerOnARemovedHostKeepsItsRepliesFromBeingSealed` and `TestACachedReplyOfAForgottenProcessIsSealed` in `internal/seal`.
