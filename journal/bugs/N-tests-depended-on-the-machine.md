# Tests failed for the machine's speed, and not for a bug

State: fixed

**Found by** CI, and by an independent study of its failures. No test's load, seed or limit was changed.

| Test | Cause | Fix |
|---|---|---|
| `TestStormLosesNothing`, and other loaded fleets | They demand exact time. A process that cannot work off a backlog rightly takes all cores, and other tests' replays had its CPU. Three on 4 cores failed 6 of 6 times, and one alone 0 of 8. | Each has 8 cores or more to itself. |
| The page's tour | It saved the address within 200 ms of a zoom, before that was in it. And a recording with a long stall rightly gets no verdict. | It waits for the address. It measures a recording's stalls before it judges anything, as the reruns through proxies now do. |
| `TestWhatIsLeftOfALoadedFleetReplays` | Its lost host's checkpoints were late, so the readers had kept its writes, and the loss cost nobody else. | It stages losses until one costs others, and judges each. It has no cache, so it no longer covers a pull that races the uploads. |
| The recorder's tests | A slow start met the first sweep, which deleted their items of 1970. One took the recorder's own notice of pins for a fault. | They keep data for 200 years, and ignore that notice. |
| `TestExactWithAnOutsidePeer/grpc` | A late call ended as `Canceled`. At the deadline, grpc-go's server cancels a stream before it resets it, and can send that status between the two. With stock builds at both ends and a client whose timer was late, 5 of 790,968 calls ended so. | It accepts that code too, but only once the deadline has passed. |
| The demo | It had come to accept an inconclusive verdict. | It demands the cure. If the controls disagree or the fleet was overloaded, it records again, up to four times in all. |

**Not enough.** `TestStorm` failed with the machine to itself too, since [a backlog was taken for overload](N-backlog-taken-for-overload.md).
**Cost.** The full tier has two more stages.

**A checkpoint that was put off.** `TestMisfitsAreRefused` failed once while 45% of the machine's time was stolen: bbolt took no second checkpoint in its 2.5 s.
`TestExact` and the tests of divergence hoped for the same. Their programs now run for as long, and then on until each has taken two more checkpoints.

**Two more in that run.** `TestTrafficHasItsStatedShape` sends the stock example a steady load beside the compilers, and 86% of it timed out. The example's tests now have a step of their own, and are unchanged.
`TestSIGKILLAtAnyInstant` took stolen time for 22 ms of a process's life. Where time was stolen, or the disk was waited for, it now counts time on a core. It also demands that a process which made a file was recorded.

**And in the next, as starved.** `TestChangedMemoryIsCaughtAtTheSend` changed a segment in which a stall had left no send, so the next checkpoint caught it. It now chooses one with sends.
`TestWhatUnsureRecordersHaveIsCopiedButNotCounted` stopped one recorder while another, which had been ready in an abandoned founding, was no member of etcd. A new fleet is now awaited until all are members.

`TestBackUndoesAZoom` read a link before the panel was drawn again. A link gets its address as it is pressed, so the test now presses it.
`TestStepsThroughAClientAreStoredInOrderAcrossMachines` asked for a window from 21 ms before the recording began. It now begins at a time that is sealed.
`TestWhatTheModelLosesByItselfIsNotCured` once found no event. Its window began under 1 ms before its request, by the wall clock, so the request was probably in the run-up. Such windows now begin 250 ms earlier.

**Weaker, by a second reader.** Under stolen time, `TestSIGKILLAtAnyInstant` no longer notices a process that sleeps before its first checkpoint. `TestChangedMemoryIsCaughtAtTheSend` passes over segments with one send.
Two cases of a small TCP window now use a write that the driver cannot shorten, so none covers a plain write there. No test has a spool of 0.1 whose chunk was already shipped.

**Three of those are restored.** `TestSIGKILLAtAnyInstant` subtracts only as much time as was stolen, and nothing for page faults. `TestAProcessDoesNotSleepBeforeItsFirstCheckpoint` traces the system calls, and so holds on any machine.
`TestChangedMemoryIsCaughtAtTheSend` demands a divergence in every segment that it passes, and at the send in the first that makes a message of its own. Both cases of a small window have a twin with the plain write, which demands no hole, and that every sure tag agrees with the log.
