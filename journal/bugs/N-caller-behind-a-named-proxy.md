# N-caller-behind-a-named-proxy: time was sealed as a whole though a service on a removed host called through a named proxy

State: partly fixed

**How it showed.** By reading, and then in a test of the seal. The receiver's socket has the proxy's address, which is a named outside peer, and its reads have no tags. So nothing in a summary said that the requests came from a process of this fleet.
**Fix.** A run lists its `Callers`: the senders of the requests that it knew only by their headers (section 6 of a summary). If a caller's host has been removed and it had not exited, or no host reports it, the run's time is `partial`. No other process is held back. While any summary of the next 10 s is awaited, an unknown caller leaves that time open, since it may just have been born.
**Rejected.** Putting them in `Run.Heard`: a header has no write number. Counting replies: a proxy's cache can hold one from a process that ended long ago, and time would be partial for as long as it did.
**Left.** For that reason a *server* on a removed host, which answers through a named proxy, is not noticed. Its replies are stored, and show its id, unlinked. Next: count a reply whose sender's host is known to be removed.
**Test.** `TestACallerOnARemovedHostKeepsItsCallsFromBeingSealed` and `TestACallerIsAwaitedAndThenMissingIfNoHostReportsIt` in `internal/seal`; `TestARunListsTheCallersThatOnlyAHeaderNames` in `internal/format`; open: `TestKnownIssueAServerOnARemovedHostAnswersThroughAProxy` in `internal/seal`.
