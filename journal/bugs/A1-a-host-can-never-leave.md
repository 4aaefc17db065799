# A1: a host can never leave

State: partly fixed

**How it showed.** After a clean stop every later window was partial. After a host was destroyed, its readers' next seconds stayed open for ever.

**Cause.** The roster had fences, and no removals.

**Fix.** An agent that stops with no service running says farewell, and its host leaves 15 s later. `reprise hosts remove` or `remove_after` removes a dead one, and what depended on it becomes a hole. A read from a removed host makes its time partial, and a later promise or join from that host voids the removal and the seals that relied on it.

**Tried.** A service that starts on a host that has left, with no agent, or runs on after a removal, is left out of sealed windows until its agent is heard again, unless a recorded process reads from it. A window pulled meanwhile lacks it, and a later pull of the same time has it. In 0.1 that time was partial. The service can reach no recorder, so the recorders see the same as for a host that was switched off, which must not be awaited (compare S4). Start the agent first. What is left to try is to let a host leave only on the word of the orchestrator, or as its machine shuts down.

**Test.** `TestHostsLeaveAndAreRemoved` in `internal/catalog`, `TestARemovedHostIsNotAwaitedUnlessItRunsOn` in `internal/seal`, `TestOnlyAnIdleHostSaysFarewell` in `internal/collect`; open: `TestKnownIssueAServiceOnAHostThatHasLeftIsLeftOut` in `internal/agent`

**Cost.** Sealing pauses for 15 s when a host leaves. A client's certificate may now remove a silent host. The roster keeps every host that has left, so it grows with turnover (reasoned).

**Checked.** `up` and `down` with the same, fewer and more hosts kept every seal, and replayed. A service that began 3 s before its stopped agent was back was sealed whole. One that began after its host had left was left out, as above. Three more bugs are fixed: [a clean return](N-clean-return-costs-sealed-time.md), [late logs](N-late-logs-leave-seals-standing.md) and [farewells](N-farewell-counted-twice-or-never.md). An agent that is stopped just as it resumes from a long pause says no farewell, since its clock is unconfirmed; its host is fenced, and removed after `remove_after`.
