# O62: a service with a memory limit has little of its ring while its agent is away

State: open

**Found by** a review of the journal.
**How it showed.** With a limit of 256 MiB and a stopped agent, 16 MiB of input made a hole, in a ring of 64 MiB.
**Cause.** A page is charged to whoever allocates it, so the service [takes only a fortieth of its limit](N-checkpoint-exceeds-cgroup.md), and the agent allocates 4 MB ahead.
**Tried.** The agent was made to allocate the whole ring ahead. The test then passed, but an idle service held 64 MB of the host folder. Fifty would hold 3.2 GB, charged to an agent that requests 256 MiB in the Kubernetes example, and that refuses images near its own limit. So it was not kept.
Letting the service take more could get it killed, which is worse than a hole. The manual now says in each place that the agent pays for such a service's images.
**Test.** `TestKnownIssueALimitedServiceHasLittleRingWhileItsAgentIsAway` in `test/conformance`.
**Cost.** None.
