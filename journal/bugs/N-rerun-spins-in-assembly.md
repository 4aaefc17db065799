# N: a rerun is very slow, or fails, once the change reaches a process that loops in assembly

State: partly fixed

**How it showed.** Found by a developer of reruns. A goroutine searched 32 MB again and again. A rerun that delayed a request to its process failed with "the process spun", and wrote no window.
**Cause.** A process that has left its log is preempted after 2,048 checks, which are taken to last 300 µs. Assembly has no checks, so here one took 0.6 ms. Work in assembly that does end takes no simulated time, apart from the recorded stalls.
**Fix.** The runtime counts each goroutine's slices of few ticks. One that has had three since it last blocked is preempted in a rerun after as many checks as in its last, and that slice lasts as long as the recorded one of that time. That is listed as assumed. The search then made 393 rounds, and 407 live.
**Tried.** A goroutine that enters assembly only after the change has had no such slice. A review's search that began at a delayed request made 20,000 rounds where it had made 1,300, took 127 s, and listed nothing. It is now listed, if the recording has 16 slow slices in a row from then on; it is still too fast, and slow to rerun. Giving the recorded slices to whichever goroutine runs was rejected, since it would make ordinary requests a thousand times slower. The time of a call into assembly can only be measured, and a rerun must give the same bytes on any machine.
Giving them only to a goroutine that has used up a whole slice was rejected too, on paper: any request that computes for 300 µs would be as slow.
**Since [TE8](TE8-new-hashing-takes-no-time.md),** hashing, encrypting and the like are charged by their bytes, and are preempted. What is left is a search such as `bytes.Index`, which may stop anywhere in its buffer, and a copy.
**Test.** `TestRerunKeepsThePaceOfAGoroutineInAssembly` in `test/conformance`; `TestOnlyASliceInAssemblyLastsAsLongAsItDidLive`, `TestAStallDoesNotTakeAGoroutineOutOfAssembly`, `TestLongWorkInAssemblyAfterTheChangeIsAssumed` and, for what is left, `TestKnownIssueASliceInAssemblyIsAsShortInARerunAsLive` in `internal/rerun/simkernel`
**Cost.** Two stores and a test at each preemption check, live too. The tape has a new flag, which is never stored. The count is in the service's binary, so one that was built with 0.4 or earlier reruns as before. Reasoned.
**Checked.** The conformance test passed 19 runs of 20 at a load of 600 to 1,200; in the other, `record` did not end in time. A service built with 0.4.0 was rerun with the new flag on its tape. A tester of the fix ran it 20 times at a load of 140 to 250: all passed, with 394 to 424 rounds for 402 to 428 live. Without the flag on the tape it fails with "the process spun", and with slices ten times too long it fails too. With slices a quarter as long it passes, so it is the tests in `internal/rerun/simkernel` that pin their length.
