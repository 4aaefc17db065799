# TI2: one revoked node stops the rotation of keys, and then all shipping

State: fixed

**Found by** a test on a real cluster.

**How it showed.** A node was revoked, and the keys were rotated. After the second step the healthy nodes' agents did not trust the recorders.

**Cause.** The revoked node's agent is never ready, and used up the DaemonSet's `maxUnavailable`. An agent got new keys only with a new pod, or daily.

**Fix.** The chart's ConfigMap has the generations, and an agent enrols again when they rise. The kubelet takes a minute or two to show that, and the agent spools if the steps come sooner.

**Test.** `TestAnAgentThatIsNotReplacedFollowsARotation` in `internal/platform/kube/enrolment`.

**Cost.** An agent may restart in place shortly before its pod is replaced.
