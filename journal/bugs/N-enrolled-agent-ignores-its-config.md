# An agent that enrols after it starts takes up no config

State: fixed

**Found by** reading the logs of `TestLarkspurOnKubernetes`.

**How it showed.** Every agent said "fleet.key has changed; if that is meant, restart the node", a second after it got its keys.

**Cause.** `followConfig` notes a node's credentials before the node runs, and an agent on Kubernetes gets its keys only as it runs. So the first keys looked like a renewal with another fleet's key, and each later config was refused with them. The chart replaces the pods when the config changes, which is why no test failed.

**Fix.** A node that had no keys adopts the first whole set that it finds, with no restart.

**Test.** `TestAnAgentThatEnrolsAfterItStartsTakesUpAConfig` in `internal/cli`.

**Cost.** None.
