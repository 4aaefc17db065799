# N: a recorded binary crashes at start under a low limit on open files

State: fixed

**How it showed.** Under `ulimit -n 8` a program that runs as stock Go died at start.
**Cause.** Recording took the descriptors that the runtime needed, and kept some even after it had given up. Its complaint could also kill the service, if stderr was a closed pipe or a file at `LimitFSIZE`.
**Fix.** Under a limit of 64 the service runs as stock Go, with every descriptor its own, and is a hole. Those two signals are ignored while it says so. Above that limit, recording takes about eight descriptors and one for each listener.
**Test.** `TestAHardenedServiceRuns` in `test/conformance`
**Cost.** None.
**Checked.** Two programs ran beside their stock builds under limits on open files (4 to 64), address space, data, file size, stack, processes, locked memory and pending signals, with no `/proc`, with no `/dev`, and with `/dev/shm` read-only. Wherever the stock build ran, so did the other, and it either replayed or left no sealed time.
