# K2: one goroutine's setfsuid holds for all

State: fixed

**How it showed.** Alice read Bob's file, which stock Go refuses. `setns`, capabilities and Landlock leaked likewise.
**Cause.** `LockOSThread` did nothing.
**Fix.** A locked goroutine gets a private kernel thread when it first changes or names its thread, or starts a child. The driver moves there for each of its system calls, and blocking ones run there too (`live/threads.go`). Go code stays on one thread, so the process stays exact, and `LockOSThread` no longer keeps it from all cores. Unlocking ends the thread, unless it has started a child.
**Test.** `TestLockedGoroutinesHaveTheirOwnThreads` and `TestLockedGoroutinesHaveTheirOwnIdentities` in `test/conformance`
**Cost.** Two thread switches for each system call of such a goroutine, and a job for each call on a file (reasoned).
**Checked.** `unshare(CLONE_FS)`, `chroot`, `setfsuid` across checkpoints, exec and panics on a private thread, coroutines, and 5,000 locks with `gettid`: as stock. Lost signals (N-signals-for-one-thread) and `/proc/thread-self` (N-thread-self-after-outgrowing) were fixed. So was the main goroutine's thread (N-main-goroutine-leaves-first-thread).
