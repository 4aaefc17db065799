# N: a notice that the recorders refuse shuts the relay

State: fixed

**How it showed.** An agent closed its relay for 1 s whenever a start notice was not taken. Anyone who had seen a revoked host's datagram, or one for a cluster that does not answer, could keep it shut, so that [a new host](S4-host-that-never-joined.md) was left out. No release had this.
**Cause.** A refusal was taken to mean that this agent could not reach the recorders. Notices were also passed on one at a time, for up to 5 s a recorder.
**Fix.** The relay closes only if none of the agent's own recorders answers. Up to 64 notices are passed on at once, and one that was not taken is ignored for 1 s.
**Test.** `TestANoticeThatIsNotTakenLeavesTheRelayOpen` in `internal/host/agent`
**Cost.** Reasoned. An agent that cannot reach another cluster no longer gives way to a neighbour that might.
