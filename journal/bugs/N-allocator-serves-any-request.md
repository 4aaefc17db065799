# N-allocator-serves-any-request: a service can have the agent allocate any file, and keep it from stopping

State: partly fixed

**How it showed.** A member of the host folder's group had the agent allocate, with the agent's rights, any file that it could write on the same device, even one with no name. One request could ask for 16 TB, and was served until the device was full.
A socket that lingers, sent in place of a file, held a worker for as long as the sender liked, and the agent then never stopped. Other users cannot connect. No release had this.
**Cause.** The allocator of [N-checkpoint-exceeds-cgroup](N-checkpoint-exceeds-cgroup.md) checked only the device and the agent's own limit, and waited for its workers.
**Fix.** The file must have its name in `processes` or `binaries`. A request is refused whole if it would nearly use up the folder or the machine's memory. The agent does not wait for its workers as it stops.
**Tried.** Up to those bounds, a service can still have more allocated than its own limit. The agent cannot tell what a caller needs: it may not see that process or its cgroup, and a caller can make any number of files.
Three bounds were worked through, and none was built. A bound for each request is passed by asking again. A total of the files in the folder is passed by unlinking a file and keeping it open; to empty unlinked files would risk an honest image. A total for the host would refuse honest checkpoints, which may together be as large as all the services.
Left to try: a total for each cgroup, counted until inotify says that a file is really gone. It would not help an agent that lacks the host's PID namespace, as in the Kubernetes example.
A service can also occupy all eight workers. That makes holes in neighbours with limits, but it can break the same windows with a hole of its own. No service waits for a worker, except as it starts.
**Test.** `TestTheAgentAllocatesNothingOutsideItsFolderOrBeyondItsRoom` and `TestACallerCannotKeepTheAgentFromStopping` in `internal/hostdir`. `TestKnownIssueTheAgentAllocatesMoreThanItsCallerCouldNeed` shows what is left.
**Cost.** A service with a limit takes no large checkpoint while the machine has under 1 GB, or a thirty-second of its memory, available. Reasoned.
