# S5: a deleted ring gives a hole of 1 µs

State: fixed

**How it showed.** With the agent down, a ring was deleted and its process killed later. The time between was sealed without it.
**Cause.** With no ring, the process's end was stamped just after the last promise.
**Fix.** The hole lasts until the agent finds the process gone, as it does for any death in a hole.
**Test.** `TestTheHoleOfADeletedRingLastsUntilTheAgentIsBack` in `internal/host/collect`
**Cost.** None.
