# S4: a new host, or a host with no agent, is silently left out

State: partly fixed

**How it showed.** Windows were sealed for 58 s without the services of a host that could reach its peers and not its recorders, and stayed sealed after it had joined.
**Cause.** The roster holds only hosts that have joined. To its peers, an unrecorded service is the same as any outside client.
**Fix.** A host that joins says since when its services have run (`Member.Early`), from the age of a provisional folder ([A2](A2-reboot-while-cut-off.md)) and the start times in unrecorded processes' claims. That time becomes partial, and its stored seals are void. The same goes for a host that had left, and starts again while cut off. The DaemonSet tolerates every taint.
**Tried.** Until the host joins, its time is still sealed without it, and for good if it never joins, restarts first, or its services end before any agent has run there. It can reach no recorder. Nor can its services tell their peers: they learn where to send tags from the recorders, and may add no bytes to a connection. What is left to try is a roster that the operator or the orchestrator fills in before a host boots.
**Test.** `TestTimeInWhichAHostRanBeforeItJoinedIsPartial` in `internal/seal`, `TestAHostThatStartsWhileCutOffRecordsItsServices` in `internal/agent`, `TestALateAgentLearnsSinceWhenAServiceHasRun` in `test/conformance`; for what is left, `TestKnownIssueAHostThatNeverJoinedIsLeftOut` in `test/fleet`
**Cost.** The roster and the request to join have a new field. Time that was shown as sealed can become partial, from up to a second before the service began, and then needs `--accept-absent`. An agent that lies can do that to any time before its host joined.

**Checked.** Hosts that `up` added to a fleet, and hosts that returned after leaving, made no time partial. An agent that lies can still do so.
