# N: a service can use up the inotify watches of the agent's user

State: fixed

**How it showed.** By reading, and then in the test below. The agent takes a watch for each file that it allocates, however little, and the kernel's limit is shared by all of a user's processes.
**Cause.** A cgroup's total counted only bytes.
**Fix.** A file counts for at least 256 KiB, so a cgroup of 128 MB can have about 4,000.
**Test.** `TestACgroupCannotUseUpTheAgentsWatchesWithSmallFiles` in `internal/host/hostdir`
**Cost.** A recorded process's few files take 2 or 3 MB of an allowance of at least 256 MB (reasoned).
**Checked.** By reading only. A caller with no total, as where its cgroup cannot be seen and `--user-memory` is not given, is not bounded by this.
