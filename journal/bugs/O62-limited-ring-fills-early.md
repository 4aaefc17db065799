# O62: a service with a memory limit has little of its ring while its agent is away

State: partly fixed

**Found by** a review of the journal.
**How it showed.** With a limit of 256 MiB and a stopped agent, 16 MiB of input made a hole, in a ring of 64 MiB.
**Cause.** A page is charged to whoever allocates it, so the service [takes only a fortieth of its limit](N-checkpoint-exceeds-cgroup.md), and the agent allocates 4 MB ahead.
**Tried.** The agent was made to allocate the whole ring ahead. The test then passed, but an idle service held 64 MB of the host folder. Fifty would hold 3.2 GB, charged to an agent that requests 256 MiB in the Kubernetes example, and that refuses images near its own limit. So it was not kept.
Letting the service take more could get it killed, which is worse than a hole. The manual now says in each place that the agent pays for such a service's images.
**Fix.** The agent keeps a minute of each such service's recent rate allocated, and ten minutes as it is stopped, up to `ring_size`. The rate is a minute's average: by its peak, a service that reads much as it starts would hold a whole ring. It leaves 128 MiB more free than for any request, and counts against the user's share.
At 1 MB/s with a limit of 256 MiB, the time to a hole goes from 10 s to about 64 s, which is the whole ring; that is reckoned, and not measured.
**Left.** A service that was idle, and gets a burst while its agent is away, still has only the small share.
**Test.** `TestALimitedServiceHasAMinuteOfItsRingAllocated` in `internal/host/collect`. What is left is `TestKnownIssueALimitedServiceHasLittleRingWhileItsAgentIsAway` in `test/conformance`.
**Cost.** The host folder holds up to a minute of such services' logs more, charged to the agent. What an idle service does not use stays until it ends.
