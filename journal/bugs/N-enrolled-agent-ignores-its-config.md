# An agent that enrols after it starts takes up no config

State: open

**Seen** in the logs of `TestLarkspurOnKubernetes`: every agent says "fleet.key has changed; if that is meant, restart the node", a second after it got its keys.

**Cause.** `followConfig` notes a node's credentials before the node runs, and an agent on Kubernetes gets its keys only as it runs. So the first keys look like a renewal with another fleet's key, and each later config is refused with them. Revocations are still taken up.
The chart replaces the pods when the config changes, which is why no test failed.

**Open.** An agent that had no keys should adopt the first that it gets, with no restart.

**Test.** `TestKnownIssueAnAgentThatEnrolsAfterItStartsTakesUpNoConfig`, in `internal/cli`.
