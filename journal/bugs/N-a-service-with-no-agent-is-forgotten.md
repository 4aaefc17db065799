# N: a service with no agent is missed after an agent restarts, or if it only listens

State: fixed

**Fix in 0.6.** A datagram that is sent to such a service's address counts as traffic, and a restarted agent knows its processes' sockets from its bookmark.
**Test.** `TestAStrayThatHasNotAnsweredIsNoticed` in `internal/host/collect`.

## Up to 0.5

**How it showed.** Found by a review of the fix for [S4](S4-host-that-never-joined.md). A service with no agent had one long connection with a recorded process, and so was a hole. That process's agent was restarted, and time was then sealed while they went on talking. And with no fault at all, time was sealed while a recorded client wrote to such a service, if it had dialled 4 s before its first write and read nothing.
**Cause.** An agent kept in memory alone which such services it had met, and the addresses of its processes' sockets. A server counted only if one summary had both its answer and bytes, and a connection's only answer may be its handshake.
**Fix.** The bookmark lists the services that were met and still run, and the own addresses of up to 256 unconnected sockets of each process. A write on a stream that has connected counts in any summary.
**Tried.** Two cases are left, in which the service has sent nothing. One that only receives datagrams is missed: a sent datagram does not show that anything was there, and the collector does not follow where an unconnected socket sends. And if a connection carries its first bytes after a restart of the agent, they count only from the process's next checkpoint, which lists its sockets; over a Unix socket they never do. Keeping every socket in the bookmark would close that. Neither has been built.
**Test.** `TestAnAgentThatRestartsKnowsTheStraysThatItHadMet`, `TestAnAgentThatRestartsNoticesAStraysDatagrams` and `TestAStrayThatIsOnlyWrittenToIsAHole` in `internal/host/collect`; for what is left, `TestKnownIssueAStrayThatHasNotAnsweredIsMissed` there
**Cost.** Format: two more fields in the bookmark, which 0.4 ignores; about 25 bytes for each unconnected socket (reasoned).
**Checked.** In a fleet, a client in another network namespace and a server in the agent's own both stayed holes across a restart, as did the server that was only written to. Time was sealed again once each had ended. The datagrams after a restart, and the two cases that are left, were shown only in the collector's tests.
A review ended such a service while the agent was down, and gave its port to an outside server. Time was sealed again, beside an outside client, both by this agent and by one of 0.4.0 that took over its bookmark. A span over three more restarts, beside such a service that had no traffic, was sealed, passed `check` and replayed. A service that began before the agent, before its restart or while it was down was a hole once it was dialled. Reused pids and reboots were checked by reading: the bookmark has tags and no pids, and one of another boot is ignored.

**In 0.8** the detectors of services with no agent, and their tests, gave way to [the inventory](../inventory.md).
