# N-allocator-serves-any-request: a service can have the agent allocate any file, and keep it from stopping

State: fixed

**How it showed.** A member of the host folder's group had the agent allocate, with the agent's rights, any file that it could write on the same device, even one with no name. One request could ask for 16 TB, and was served until the device was full.
A socket that lingers, sent in place of a file, held a worker for as long as the sender liked, and the agent then never stopped. Other users cannot connect. No release had this.
**Cause.** The allocator of [N-checkpoint-exceeds-cgroup](N-checkpoint-exceeds-cgroup.md) checked only the device and the agent's own limit, and waited for its workers.
**Fix.** The file must have its name in `processes` or `binaries`. A request is refused whole if it would nearly use up the folder or the machine's memory. The agent does not wait for its workers as it stops.
The agent also keeps a total for each cgroup that has a memory limit and holds the caller, so a service gains nothing by making smaller cgroups. A total may reach twice the limit, a backlog of small images (eight times the limit, or 512 MB if that is less), 256 MB for a binary, and one ring. A file is counted until inotify says that it is gone, so unlinking it does not help; a caller that has ended is refused.
Where the agent cannot see a caller's process or cgroup, as in the Kubernetes example, it keeps a total for the caller's user. That may reach four times what is still free: the least of the folder's room, the machine's and the agent's own. So one user gets 80% at most, and whoever holds most is refused first.
**Tried.** 0.5 had `--user-memory SIZE`, off by default, since a small service that asks for 10 GB and a large one whose image is 10 GB send the same request. That is still so, and the agent no longer tries to tell them apart: it only keeps room for the others. Half for one user was considered. Where all services run as one user, that would have halved the room of agents that were sized by the runbook.
A service that can change its user, as root in a container can, gets a share for each. A caller with no limit could allocate as much itself.
Totals begin afresh when the agent restarts, which a service cannot bring about. An older kernel may say that a file is gone while it is still open under a second name; Linux 7.3 does not.
A service can also occupy all eight workers. That makes holes in neighbours with limits, but it can break the same windows with a hole of its own. No service waits for a worker, except as it starts.
**Test.** `TestTheAgentAllocatesNothingOutsideItsFolderOrBeyondItsRoom`, `TestACgroupHasNoMoreAllocatedThanItsAllowance`, `TestAUserWhoseCgroupCannotBeSeenLeavesRoomForOthers`, `TestACallerThatHasEndedIsGrantedNothing` and `TestACallerCannotKeepTheAgentFromStopping` in `internal/host/hostdir`.
**Cost.** A service with a limit takes no large checkpoint while the machine has under 1 GB, or a thirty-second of its memory, available. Each request reads a few files in `/proc` and `/sys`, and each file takes an inotify watch. Several processes in one small cgroup have holes sooner while their agent cannot empty their rings. Reasoned.
**Checked.** Under a real limit (cgroup v1), all of these sealed and replayed exactly: 40 restarts of a 90 MB heap in 128 MB, 100 quick restarts in 64 MB, 24 services in 256 MB, six of 140 MB in 1 GB, and six whose agent was stopped for 4 s. No inotify watch was left. `TestACallerThatHasEndedIsGrantedNothing` fails once the refusal is taken out. [Many small files used up the agent's watches](N-allocator-uses-up-watches.md), which is fixed.
