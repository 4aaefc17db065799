# SD16: `explain` confirmed a delay that only changed who lost

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** The alarm named the loser of a race. A delay of 50 ms made the other order lose, and was confirmed as a cure.
**Cause.** With a story's id, a match that lacked it counted for nothing in a cure.
**Fix.** A match that only the rerun has spoils a cure if the story's work raised it, or it names a request that was served beside a like one of the story's.
**Test.** `TestAChangeThatTurnsWhoLosesARaceIsNoCure`
**Cost.** None in reruns.
