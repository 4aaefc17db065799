# N: a root service waits 80 ms for each helper that was built for recording

State: partly fixed

**How it showed.** Under an agent, a service ran a command that does nothing in 85 ms, against 8 ms for a stock build of it. No release had this.
**Cause.** Since [N-graceful-restart](N-graceful-restart.md) every such descendant takes a claim. Root's was held by an asynchronous poll ([K3](K3-service-without-rights.md)), and an exit waits for the kernel to free that.
**Fix.** Root's descendant uses a sleeping thread, as other users' do, and that thread first gives up its user, groups and capabilities. If the process can never be another user (no `CAP_SETUID` and `CAP_SETGID`, or a user namespace of one id), the thread gives up its capabilities alone, which is all that the process could.
**Tried.** The poll is still used, and the exit is slow, where the process can change its user but not to that id: in a user namespace of many ids that lacks it, or under a filter that forbids only `setresuid`. Every other holder that we know of is worse. A thread that stays root keeps rights that the process may drop. One that takes a mapped id lets that user trace the process. A seccomp filter on that thread alone makes the service's own `SECCOMP_FILTER_FLAG_TSYNC` fail. A plain descriptor can be closed by a successor, which would then be left out of sealed windows. An eventfd cannot be mapped. No data is lost, and no answer changes.
**Test.** `TestRootsDescendantHoldsItsClaimWithNoPollAndNoRights` and `TestRootsDescendantThatCanBeNoOtherUserNeedsNoPoll` in `test/conformance`; for what is left, `TestKnownIssueRootsHelperThatCannotChangeItsUserExitsSlowly` there
**Cost.** Measured on a busy machine: 7.5 ms against 6.9 for the stock build. One thread of such a process has the user id 4294967293, which must be given to nobody; a debugger needs `CAP_SYS_PTRACE` to attach to that thread (reasoned).
**Checked.** By reading only, for what the thread's change of user does to the rest of the process: signals, `exec`, the parent's death signal, whether it can be dumped, and a change that fails halfway. Nothing was found. The case of a fixed identity was read too: its claim is held by the same thread for as long, so no seal comes sooner. The changed test differs only in a namespace of one user, where it still requires one exact outcome.
