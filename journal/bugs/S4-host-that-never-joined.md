# S4: a new host, or a host with no agent, is silently left out

State: partly fixed

**How it showed.** Windows were sealed for 58 s without the services of a host that could reach its peers and not its recorders, and stayed sealed after it had joined.
**Cause.** The roster held only hosts that had joined. To its peers, an unrecorded service is the same as any outside client.
**Fix.** `reprise hosts add` declares a host before it boots, and time is then partial until its agent joins. `up` needs no declaration: it starts no service before that host's agent is ready. Every window and `status` list the hosts that are covered and the outside peers that were seen, so an undeclared host's traffic is named by its address. A host that joins late says since when its services have run (`Member.Early`); that time becomes partial, and its stored seals are void. The agent notes that time on its disk, so it outlasts a restart of the machine.
**Tried.** What is left is a machine that nobody declared, and that has reached no recorder. In one run its service is built for recording, and in the other it is a stock build. The first has no key and no address from any agent, and may add no bytes to a connection, so every other machine sees the same in both, and the second must be sealed. Only on a machine that also has an agent could such a process be found, by its sockets in `/proc`; that is not done. The note on disk is by the wall clock, so it is out by as much as that clock was stepped in between.
**Test.** `TestADeclaredHostIsAbsentUntilItJoins` and `TestTimeInWhichAHostRanBeforeItJoinedIsPartial` in `internal/seal`; `TestADeclaredHostJoinsWithNoHole`, `TestAHostThatRestartsBeforeItJoinsSaysThatItRanServices` and `TestAHostThatStartsWhileCutOffRecordsItsServices` in `internal/agent`; `TestTrafficFromARemovedHostIsNotSealed` in `test/fleet`; `TestALateAgentLearnsSinceWhenAServiceHasRun` in `test/conformance`; for what is left, `TestKnownIssueAHostThatNeverJoinedIsLeftOut` in `test/fleet`
**Cost.** The time from a declaration to the host's join is partial for good, as is a declared host's time while it is off. Declarations are lost if all of a cluster's recorders lose their disks. Time that was shown as sealed can become partial, from up to a second before the service began, or 5 s after a restart. `status` reads 30 s of summaries more (reasoned).
**Checked.** `hosts` was right in `pull`, `check` and `status` as hosts came and went. `outside_peers` [was not](N-recorded-peers-listed-as-outside.md). The tests of declarations and of the note on disk fail without their fixes.
