# N: a service with no rights on the host folder is missed if its whole life falls while the agent is down

State: open

**How it showed.** By reading, as what is left of [K3](K3-service-without-rights.md).
**Cause.** It can write nothing, and its claim ends with it.
**Tried.** Claims, and a wait for the agent's check, cover every life that overlaps a running agent. Calling all of an agent's absence a hole would lose every restart's events. A System V semaphore would outlast the process, but it belongs to one IPC namespace and common seccomp filters kill for it. Next: a file that everyone may touch, which helps wherever the folder can at least be reached.
**Test.** `TestKnownIssueAnUnrecordedProcessComesAndGoesWhileTheAgentIsDown` in `internal/collect`
**Cost.** None.
