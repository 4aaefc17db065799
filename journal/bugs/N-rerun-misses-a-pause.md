# N: a rerun misses the pause of a process to which nothing is sent

State: fixed

**How it showed.** A Raft leader was stopped for 1.5 s, and another was elected. After a delay of 1 µs the old leader went on sending heartbeats, and that election never came: in 8 of 8 reruns of one incident in five ([the measure](../rerun-measures.md)).
**Cause.** A pause during a wait was known only by a message that lay unread, and nobody writes first to a leader. A pause in which a checkpoint fell due was missed altogether, since it was timed from that checkpoint. And where a rerun ended in a quiet stretch, a message that was read after the next checkpoint passed for unread, so that an idle process was taken to be paused.
**Fix.** A Poll stores how long after its deadline it came, and a rerun makes a stall of 2 ms or more. Stalls are timed from the last answer. A silence ends at the next checkpoint. Windows of 0.2 have no lateness, so there only unread messages show a pause.
**Test.** `TestRerunKeepsThePausesOfAProcessThatOnlyHasTimers` in `test/conformance`; `TestAWaitThatOutlastsItsDeadlineIsAStall` and `TestAProcessThatIsIdleUntilItsNextCheckpointIsNotPaused` in `internal/rerun/baseline`
**Cost.** See [N-rerun-timers-drift](N-rerun-timers-drift.md).
**Checked.** The conformance test passed 20 of 20 times at a load of 300. The fix was read, and no other pause was staged.
