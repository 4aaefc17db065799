# N: on a starved host, a rerun can miss a short stall, and an incident goes with nothing listed

State: fixed

**How it showed.** At a load of about 1,000, a delay of 1 µs left the queue's incident in place in 83 of 100 reruns ([the measure](../rerun-measures.md#on-a-starved-core)). A tester of the fixes to reruns then recorded the queue on one core beside busy loops. "Job 253 was done twice" became job 254, and the rerun said "Assumed: nothing".
**Cause.** A recorded stall was taken to begin 0.5 ms into its step, and the work between two waits is often over in 0.1 ms. So the rerun slipped under a stall of 1.6 ms, and set its next timer that much early. A wait is [as late as the recorded one](N-rerun-timers-drift.md) only if their deadlines are within 0.5 ms, so every later one gained too, until the producer was a whole job ahead. Besides, a message that an error of a few µs put on the other side of a stall had moved by over 2 ms, and so a change of order was not listed.
**Fix.** A long step is also known by its place after the wait that came before it. If the rerun woke within 0.5 ms of that time, its step in that place ends when the recorded one did. A message that only a stall separates from its recorded time is listed as assumed, under `its host`.
**Tried.** Beginning each stall with its step kept more incidents in one recording and fewer in two, since it also held up steps that had come before the stall. Matching a timer to a later deadline, by as much as the stalls before it, added nothing to the fix; with a wider reach it put the producer a job behind. What is left is work that has other steps than it had live, or that begins at another time: it can still miss a stall, and if no message is near, that is not listed. A race that was won by microseconds can still go the other way.
**Test.** `TestAStallHoldsUpTheSameStepAsLive`, `TestComputingHoldsUpNoStep`, `TestAMessageOnTheOtherSideOfAStallIsAssumed` in `internal/rerun/simkernel`
**Cost.** One more search for each event after the change; not measured. About half of the reruns of a starved recording now list something.
**Checked.** A tester read the fix, and ran the tests of reruns and four of their cases. Nothing came of this fix. No recording was made on a starved host.

**What was left.** The model still cannot place every stall. A verdict no longer depends on that: its first control models the same processes with a delay of 1 µs, and if the incident goes there too, the verdict is `inconclusive`. `TestWhatTheModelLosesByItselfIsNotCured` in `test/verdicts` stages a symptom that any modelled run loses. A rerun without `--symptom` runs no control, and claims no outcome.
It now lists any burst that ends over 1 ms before the stall of its recorded twin did, so an incident no longer goes that way with nothing listed: `TestABurstOfOtherStepsThatMissesItsStallIsAssumed` in `internal/rerun/simkernel`.
