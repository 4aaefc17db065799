# N-kill-during-slow-output: a kill while output is blocked on its file can make a hole

State: fixed

**How it showed.** Found by a review of the fixes to slow output. In 0.4.0, 1 of 60 kills of a process that logged to a contended file ended in a hole, which broke promise P13. 0.3.0 made none.
**Cause.** Since [N-slow-output-file](N-slow-output-file.md), a write that blocks is recorded when it ends. If the file might hold it after a kill, no record could account for it.
**Fix.** The ring has the write's size and checksum too, and the positions in the log between which it has no record (`abi.SlowWrite`). The agent adds an Output before the Exit, which carries its bytes and answers no question.
If the whole write is in the file, that is ordinary output to every command. If the agent cannot tell, it is `unconfirmed`, as in [any last write](../last-write.md), and its first 96 bytes are quoted. If the file has none of it, nothing is added.
**Test.** `TestAKillDuringSlowOutputReplaysWhatTheFileHolds` in `test/conformance` replaces `TestAKillDuringSlowOutputIsAHoleOnlyIfTheLineWasWritten`, which required the hole. `TestWhetherASlowPrintMayHaveReachedItsFile` in `internal/host/hostdir`; `TestADeathDuringASlowPrintIsJudgedOnce` in `internal/host/collect`
**Cost.** New words in the ring's header, and a new use of a flag in the log. The `replay` of 0.4 reports a divergence at such an Output. A service or an agent of 0.4 still makes the hole.
The line has the time of the exit. It is unconfirmed if the file cannot be read, if the write was cut short or was by a duplicate of the descriptor, or if another recorded process has since printed to that file. The same bytes from an unrecorded writer would be taken for it (all reasoned).
**Checked.** 120 kills, by SIGKILL and SIGTERM, of a process whose file on ext4 was locked most of the time: none made a hole, and each replay printed just what the file held. In 2 of the last 50 the agent added the line; `check`, `find`, `state`, `step`, `export` and a rerun worked at one of those.
