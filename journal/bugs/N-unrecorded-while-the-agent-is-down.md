# N: a service that cannot reach the host folder at all is missed if its whole life falls while the agent is down

State: partly fixed

**How it showed.** By reading, as what is left of [K3](K3-service-without-rights.md).
**Cause.** It can write nothing, and its claim ends with it.
**Fix.** Claims cover every life that overlaps a running agent. For the rest, the service marks a file in the folder that anyone may write. That leaves one whose mount of the folder is read-only, or that may not search the path to it. Calling all of an agent's absence a hole would lose every restart's events. A System V semaphore would outlast the process, but it belongs to one IPC namespace and common seccomp filters kill for it.
**Test.** `TestAServiceThatLeavesNoRingWhileTheAgentIsDownIsAHole` in `test/conformance`; for what is left, `TestKnownIssueAnUnrecordedProcessComesAndGoesWhileTheAgentIsDown` in `internal/collect`
**Cost.** None.
**Checked.** A setuid or setcap binary now marks the file too ([N-privileged-binary-by-another-path](N-privileged-binary-by-another-path.md)). For the rest, a child that holds the claim until an agent has seen it was considered and not built: it would end with the service's cgroup or pod, and so miss the usual case.
