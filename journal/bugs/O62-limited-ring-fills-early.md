# O62: a service with a memory limit has little of its ring while its agent is away

State: partly fixed

**Found by** a review of the journal.
**How it showed.** With a limit of 256 MiB and a stopped agent, 16 MiB of input made a hole, in a ring of 64 MiB.
**Cause.** A page is charged to whoever allocates it, so the service [takes only a fortieth of its limit](N-checkpoint-exceeds-cgroup.md), and the agent allocates 4 MB ahead.
**Tried.** The agent was made to allocate the whole ring ahead. The test then passed, but an idle service held 64 MB of the host folder. Fifty would hold 3.2 GB, charged to an agent that requests 256 MiB in the Kubernetes example, and that refuses images near its own limit. So it was not kept.
Letting the service take more could get it killed, which is worse than a hole. The manual now says in each place that the agent pays for such a service's images.
**Fix.** The agent keeps a minute of each such service's recent rate allocated, and ten minutes as it is stopped, up to `ring_size`. The rate is a minute's average: by its peak, a service that reads much as it starts would hold a whole ring. It leaves 128 MiB more free than for any request, and counts against the user's share.
At 1 MB/s with a limit of 256 MiB, the time to a hole goes from 10 s to about 64 s, which is the whole ring; that is reckoned, and not measured.
**Fix, for an idle service (KB3).** The agent also divides a sixteenth of the free memory among all such rings, whatever their rates. Free is the least of the folder's, the machine's, and what is spare under the agent's own limit. So with 16 GB free, sixteen services each have their whole ring of 64 MB, and fifty have 20 MB.
A share is never taken back, since a process may be writing to a block as the agent punches it. So shares stop once the rings hold an eighth.
**A fault of the first fix.** What the agent allocated unasked counted against the allowance of the service's cgroup. Twenty or thirty busy processes under one limit used that up, and their images were refused. It now counts only against the user's share.
**Left, and why.** A page must be charged to someone before the agent goes. The service cannot take it safely, and the agent cannot hold more than it has. So a crowded host, or an agent with a small limit, gives each less than `ring_size`.
A pool that services claim from when they need it would cover any one burst. It was not built: every service could open the pool's files beforehand, and then read another's events. A spill to a disk was not either, since a store to such a page can wait for the disk.
**Test.** `TestALimitedServiceHasAMinuteOfItsRingAllocated` and `TestIdleLimitedServicesShareTheSpareMemory` in `internal/host/collect`; `TestRingsThatAreAllocatedAheadLeaveACgroupItsAllowance` in `internal/host/hostdir`; `TestAnIdleLimitedServiceHasRoomForABurstWhileItsAgentIsAway` in `test/conformance`. What is left is `TestKnownIssueACrowdedHostCannotGiveEachLimitedServiceItsRing`.
**Cost.** The host folder holds up to an eighth of the free memory more, and a minute of busy services' logs, charged to the agent. What an idle service does not use stays until it ends.
