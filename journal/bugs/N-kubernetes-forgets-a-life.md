# N: Kubernetes does not list a life that came and went while the agent was down

State: fixed

**Found by** reading, as [the inventory](../inventory.md) was built.

**How it shows.** A labelled pod is created and deleted while its node's agent is down, or a container restarts more than once in that time. If such a life was recorded, it is in the window as usual. If it was not, no window names it.

**Cause.** The API server keeps no deleted pod, and a status has only a container's last two runs.

**Fix.** An agent stores the resource version through which its pods' lives have been stated, and the next one has the API server repeat the changes since. No time is stated until those are in.
The mirror also keeps each state that it replaces, since a watch that was catching up could add and delete a pod between two readings.
If the server has forgotten the version, or the agent its folder, that time is sealed and is under the window's `unwatched`.

| Option | Why not |
|---|---|
| Break the time that the server has forgotten | Any long absence of an agent would be a hole, though every service was recorded. |
| Count by `restartCount` | It says nothing of a deleted pod. |
| Have the controller's census list every ended life | The notice would grow with the cluster's churn, and the controller can be away too. |

**Test.** `TestALifeThatCameAndWentIsListedOrItsTimeIsNamed` in `internal/platform/kube/node`, against a mock server.
