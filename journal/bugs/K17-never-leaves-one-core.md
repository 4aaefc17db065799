# K17: a process never leaves its one core

State: partly fixed

**How it showed.** Traffic queued without limit for a process that had called `LockOSThread` or `mmap`, had under eight callers or a fixed pool of workers, or got under 85% of a core.
**Cause.** The first two kept the process on one thread for good. The others each lacked one of the three signs that `shim/strain` wanted.
**Fix.** Three callers are enough. A goroutine that wakes another or writes to a socket is not taken for background work. A queue of eight that lasts ten times `outgrow_after`, and never empties, is enough without the full core.
`mmap` and `LockOSThread` no longer keep the process on one thread, since their own fixes.
**Tried.** Nothing for what is left: two callers, who each wait for the other's handler; a pool whose jobs take far over 30 ms; and computing handlers below a full core, where requests queue now and then
but never for 3 s. Those need a sign that measures how long requests wait, and a hole for each such wait would cost most of the sealed time.
**Test.** `TestVerdicts` in `internal/shim/strain`, and `TestAFixedPoolOutgrowsItsCore` in `test/conformance`. `TestKnownIssueTwoCallersNeverGetTwoCores` in `internal/shim/strain` shows what is left.
**Cost.** More holes: a process that fills its core with three callers makes one, and so does one whose traffic has queued for 30 s on a crowded host. Reasoned.
**Checked.** The starved trigger fired for a process that kept up ([N-outgrows-without-cause](N-outgrows-without-cause.md)), which is now fixed. `TestAMomentWithoutTheCoreDoesNotCount` had lost half its horizon, and now also runs for 600 s with a short queue.
**Checked.** `TestAMomentWithoutTheCoreDoesNotCount` had to change, since a long queue now rightly spreads after 30 s. It is as strict: with either queue it fails if each period is judged alone, and if the CPU time is ignored.
