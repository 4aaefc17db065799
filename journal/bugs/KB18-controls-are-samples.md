# KB18: a verdict was confirmed beyond what its controls had tried

State: partly fixed

**Found by** reading the controls.
**Cause.** A request of the story that had lost its turn at a proxy was tried on three other replicas at most, and with two replicas only together with every other choice. Such a control agreed even if its own outcome rested on a guess.
**Fix.** Each other replica gets a control of its own, and over 12 are `inconclusive`. One that agrees must have no guess that reaches the symptom. A timeout under 0.1 s that WAL does not show already leaves a verdict unconfirmed, with its condition.
**What is left.**

- Several moved requests go to their other replicas together, and not in every combination.
- A proxy's unknown timeout is tried once between every two of its server's timers. A server that compares clocks when it is hung up on can tell times between those apart. No finite number of controls covers that, so only declaring the timeout does.
- A bystander's first miss in memcached is kept back for up to 50 ms, and the key may really have expired then. Making that a condition was rejected on paper: drift alone does it in [six verdicts of eight](../premises.md#a-bystanders-cache-miss).

**Test.** `TestAProxysPickIsAsRecordedOrIsTried`; for what is left, `TestKnownIssueAKeyMayExpireWhileARequestIsKeptBack`.
**Cost.** One more run with two replicas, and up to nine more with many.
