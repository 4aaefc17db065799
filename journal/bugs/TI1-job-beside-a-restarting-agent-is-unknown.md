# TI1: a Job that runs while its node's agent is away is an unknown peer

State: fixed

**Found by** a test on a real cluster.

**How it showed.** An unlabelled Job called a recorded service while its own node's agent restarted. That time was partial for good.

**Cause.** An agent listed only the addresses of pods that had not ended.

**Fix.** It also lists those that have ended since the time that its inventory has stated. A pod that was also deleted over 10 s before the agent was back is still unknown, until `peers add` names it.

**Test.** `TestAPodThatEndedWhileTheAgentWasAwayHasItsAddressListed` in `internal/platform/kube/node`.

**Cost.** An ended address is listed for a few seconds more.
