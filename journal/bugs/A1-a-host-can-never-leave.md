# A1: a host can never leave

State: fixed

**How it showed.** After a clean stop every later window was partial. After a host was destroyed, its readers' next seconds stayed open for ever.

**Cause.** The roster had fences, and no removals.

**Fix.** An agent that stops with no service running says farewell, and its host leaves 15 s later. `reprise hosts remove` or `remove_after` removes a dead one, and what depended on it becomes a hole. A read from a removed host makes its time partial, and a later promise or join from that host voids the removal and the seals that relied on it. Until then, a removed host that runs on and talks to no recorded process is not noticed.

**Test.** `TestHostsLeaveAndAreRemoved` in `internal/catalog`, `TestARemovedHostIsNotAwaitedUnlessItRunsOn` in `internal/seal`, `TestOnlyAnIdleHostSaysFarewell` in `internal/collect`

**Cost.** Sealing pauses for 15 s when a host leaves. A client's certificate may now remove a silent host. The roster keeps every host that has left, so it grows with turnover (reasoned).
