# N-allocator-serves-any-request: a service can have the agent allocate any file, and keep it from stopping

State: partly fixed

**How it showed.** A member of the host folder's group had the agent allocate, with the agent's rights, any file that it could write on the same device, even one with no name. One request could ask for 16 TB, and was served until the device was full.
A socket that lingers, sent in place of a file, held a worker for as long as the sender liked, and the agent then never stopped. Other users cannot connect. No release had this.
**Cause.** The allocator of [N-checkpoint-exceeds-cgroup](N-checkpoint-exceeds-cgroup.md) checked only the device and the agent's own limit, and waited for its workers.
**Fix.** The file must have its name in `processes` or `binaries`. A request is refused whole if it would nearly use up the folder or the machine's memory. The agent does not wait for its workers as it stops.
The agent also keeps a total for each cgroup that has a memory limit and holds the caller, so a service gains nothing by making smaller cgroups. A total may reach twice the limit, a backlog of small images (eight times the limit, or 512 MB if that is less), 256 MB for a binary, and one ring. A file is counted until inotify says that it is gone, so unlinking it does not help; a caller that has ended is refused.
Where the agent cannot see a caller's process or cgroup, as in the Kubernetes example, `reprise agent --user-memory SIZE` gives each user such a total, as if all its services were in one cgroup with that limit.
**Tried.** Without that flag, such an agent keeps no total, and no default can be right. A small service that asks for 10 GB and a large one whose image is 10 GB send the same request, and the kernel tells the agent only their user and group. To refuse both would make a hole at every checkpoint of the large one. Whatever the caller says of its own limit may be false. Emptying files that have lost their names, or that are old, would not help, since a caller can keep the names and ask again. A service that can change its user, as root in a container can, gets a total for each; only the agent's own limit or the folder's size bounds that. A caller with no limit could allocate as much itself. Nothing is left to try.
Totals begin afresh when the agent restarts, which a service cannot bring about. An older kernel may say that a file is gone while it is still open under a second name; Linux 7.3 does not.
A service can also occupy all eight workers. That makes holes in neighbours with limits, but it can break the same windows with a hole of its own. No service waits for a worker, except as it starts.
**Test.** `TestTheAgentAllocatesNothingOutsideItsFolderOrBeyondItsRoom`, `TestACgroupHasNoMoreAllocatedThanItsAllowance`, `TestAUserWhoseCgroupCannotBeSeenHasTheAllowanceThatWasSet`, `TestACallerThatHasEndedIsGrantedNothing` and `TestACallerCannotKeepTheAgentFromStopping` in `internal/hostdir`. `TestKnownIssueTheAgentAllocatesMoreThanItsCallerCouldNeed` shows what is left.
**Cost.** A service with a limit takes no large checkpoint while the machine has under 1 GB, or a thirty-second of its memory, available. Each request reads a few files in `/proc` and `/sys`, and each file takes an inotify watch. Several processes in one small cgroup have holes sooner while their agent cannot empty their rings. Reasoned.
**Checked.** Under a real limit (cgroup v1), all of these sealed and replayed exactly: 40 restarts of a 90 MB heap in 128 MB, 100 quick restarts in 64 MB, 24 services in 256 MB, six of 140 MB in 1 GB, and six whose agent was stopped for 4 s. No inotify watch was left. `TestACallerThatHasEndedIsGrantedNothing` fails once the refusal is taken out. The known issue's test still shows what is left: its agent cannot read the caller's cgroup. [Many small files used up the agent's watches](N-allocator-uses-up-watches.md), which is fixed.
