# N: under `--service-users`, a stranger can make a hole as a service with no agent

State: fixed

**How it showed.** By reading. Any local user could take such a service's claims with the tag of a recorded process, which `/proc/locks` shows. Each tag also cost the agent a search of all of `/proc`. No release had this.
**Cause.** The fix for [S4](S4-host-that-never-joined.md) believed a claim if any process of a listed user had that tag.
**Fix.** It is believed if the kernel says that a listed user sent it, or if that process's limits show that it is unrecorded. `/proc` is searched at most once in a check.
**Test.** `TestAStrangerCannotPassARecordedProcessOffAsAStray` in `internal/host/hostdir`
**Cost.** None.

**In 0.8** the detectors of services with no agent, and their tests, gave way to [the inventory](../inventory.md).
