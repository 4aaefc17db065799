# K14: each os/exec stops a large service for 20 ms

State: fixed

**How it showed.** Starting a child stopped a 512 MB service for 18 to 25 ms, against 1.1 ms in stock Go.
**Cause.** Go lends the child its memory, and the child's writes would be missing from a replay. So the driver forked, which copies the page tables.
**Fix.** A process too large to fork in 2 ms lends its memory as stock Go does (`shim/live/vfork.go`). The driver saves what the child may write, which is two stacks, the scheduler's structures for
the thread and one list of descriptors, and puts it back after the exec. A replay's comparison of memory shows any write that this misses.
The same now holds for `clone3` (`UseCgroupFD`), which is still a hole, and for a process on all cores. There the child acts under its parent's hold on the port's lock, and only the stacks are put back.
**Test.** `TestALargeProcessStartsChildrenWithoutCopyingItsMemory`, `TestAProcessOnAllCoresStartsChildrenWithoutCopyingItsMemory` and `TestClone3StartsChildrenWithoutCopyingMemory` in `test/conformance`
**Cost.** A large process waits until the child has reached its exec, as the thread does in stock Go; on all cores, the other threads' system calls wait. If the program is on a slow file system, all its goroutines wait.
Measured with 512 MB on a busy machine: a stall of 2.2 ms against 1.8 in stock Go, and in another run 3.8 against 1.4, which misses the promise.
On a quiet machine it was 1.4, 1.4 and 1.5 ms against 1.3. So the rest is the child waiting for a core, which in stock Go holds up only the thread that started it.
**Checked.** Over 1,000 children of a 48 MB heap, with sessions, groups, credentials, capabilities, `Chroot`, namespaces, `PidFD`, `Pdeathsig`, up to 33 extra files and failing starts, from locked goroutines too. Each window without a hole replayed exactly. Terminals and `Ptrace` were not tried, and `clone3` only with a time namespace.
With a load of 350 on 32 cores, the stall was over 2 ms more than stock Go's in one run of five, on 0.2.0 and on this code alike.
**Checked.** On all cores and across returns to one, twelve goroutines started 9,000 children, with failing execs and folders, credentials, sessions, `Pdeathsig` and `clone3`, beside collections and traffic. In half the runs the whole group got a signal every 2 ms. Nothing hung, and each result was one that stock Go gave.
The tests' 200 rounds only pass over checkpoints, which also make writes fault: a copy faults in every round, and both programs fail under 0.2. The one for all cores now wants five clean rounds in a row.
