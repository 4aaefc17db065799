# N-allocator-serves-any-request: a service can have the agent allocate any file, and keep it from stopping

State: partly fixed

**How it showed.** A member of the host folder's group had the agent allocate, with the agent's rights, any file that it could write on the same device, even one with no name. One request could ask for 16 TB, and was served until the device was full.
A socket that lingers, sent in place of a file, held a worker for as long as the sender liked, and the agent then never stopped. Other users cannot connect. No release had this.
**Cause.** The allocator of [N-checkpoint-exceeds-cgroup](N-checkpoint-exceeds-cgroup.md) checked only the device and the agent's own limit, and waited for its workers.
**Fix.** The file must have its name in `processes` or `binaries`. A request is refused whole if it would nearly use up the folder or the machine's memory. The agent does not wait for its workers as it stops.
**Tried.** Up to those bounds, a service can still have more allocated than its own limit. The agent cannot tell what a caller needs: it may not see that process or its cgroup, and a caller can make any number of files. Next, try a total for each cgroup where the caller can be seen.
A service can also occupy all eight workers. That makes holes in neighbours with limits, but it can break the same windows with a hole of its own. No service waits for a worker, except as it starts.
**Test.** `TestTheAgentAllocatesNothingOutsideItsFolderOrBeyondItsRoom` and `TestACallerCannotKeepTheAgentFromStopping` in `internal/hostdir`. `TestKnownIssueTheAgentAllocatesMoreThanItsCallerCouldNeed` shows what is left.
**Cost.** A service with a limit takes no large checkpoint while the machine has under 1 GB, or a thirty-second of its memory, available. Reasoned.
