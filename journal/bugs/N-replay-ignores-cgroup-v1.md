# N: a replay ignores a memory limit of cgroup v1

State: fixed

**How it showed.** Under a limit of 100 MiB in the first version of control groups, `replay`, `rerun`, `find` and `state` all began on a window that needs 253 MiB, and a program that took 1 GiB was not stopped. Under the second version each was refused or stopped.
**Cause.** `FreeMemory` read only the second version's files. It also counted files on tmpfs as free, though the kernel cannot drop them.
**Fix.** It reads both versions, and counts shared memory as held.
**Test.** `TestFreeMemoryKeepsWithinEitherVersionOfControlGroups` in `internal/replay/sandbox`
**Cost.** None.
