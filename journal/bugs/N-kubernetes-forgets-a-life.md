# N: Kubernetes does not list a life that came and went while the agent was down

State: open

**Found by** reading, as [the inventory](../inventory.md) was built.

**How it shows.** A labelled pod is created and deleted while its node's agent is down, or a container restarts more than once in that time. If such a life was recorded, it is in the window as usual. If it was not, no window names it.

**Cause.** The API server keeps no deleted pod, and a status has only a container's last two runs.

**Not tried.** The watch could resume from a stored resource version, which the server honours for about five minutes. A `restartCount` above the number of known runs could mark the time before them as unknown, unless as many processes were recorded.

**Test.** `TestKnownIssueARunBeforeTheLastTwoIsNotListed` in `internal/platform/kube/node`.
