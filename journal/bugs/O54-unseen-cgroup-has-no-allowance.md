# O54: a service whose cgroup is unseen can take 80% of the free memory

State: partly fixed

**Found by** a review of the limits that the documents admitted.

**How it shows.** Where the agent cannot see a service's cgroup, as in the Kubernetes example, that service can have it allocate far more than its own limit.

**Cause.** A small service that asks for 10 GB and a large one whose image is 10 GB send [the same request](N-allocator-serves-any-request.md).

**Fix.** On Kubernetes, the folder that a file is in says whose it is, and the agent already watches the pod. It holds the pod to the allowance of its main container's memory limit (`TestATenantWhoseCgroupIsUnseenHasNoMoreAllocatedThanItsAllowance` in `internal/host/hostdir`, and `TestATenantsLimitIsItsMainContainers` in `internal/platform/kube/node`).

**Left.** An agent in another kind of container has only the user's share to go by, as has one that has yet to hear of a pod. `hostPID` is not enough: the caller's cgroup is still outside the agent's cgroup namespace, so the pod would have to be privileged. A fixed cap makes holes in honest large services. A memory limit on the agent is such a cap, which the allocator heeds, but only the operator can size it. The service could send a descriptor of its cgroup, but the agent could not tell that it is the service's own. These designs were only reasoned about; none was built.

**Test.** `TestKnownIssueAServiceWhoseCgroupIsUnseenExceedsItsAllowance` in `internal/host/hostdir`.
