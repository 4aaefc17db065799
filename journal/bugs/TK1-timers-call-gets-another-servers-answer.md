# TK1: a timer's call gets another server's answer

State: fixed

**Found by** a test of the fix for [SH3](SH3-story-rerun-widens-to-the-whole-fleet.md), which caused it.

**How it showed.** A delay made a shipper fail over from one depot to another. In the story's rerun its polls of the second got the recorded answers of the first, and the verdict was `cured`. Live the symptom persisted. A call that differed only in a header did the same.

**Cause.** A twin was taken from any address, and headers were not compared.

**Fix.** A call that differs from its twin in its time, its address or its headers is marked. Its answer stands only if the run with no change makes the same call. Otherwise its target runs, or there is no verdict. [The options](../timers-in-a-story.md).

**Test.** `TestACallThatTheChangeHasVariedNeedsItsTarget`, `TestACallToALeftOutProcessIsAnsweredOnlyAsItsTwinWas`.

**Cost.** Such a run learns that it must widen only once its placebo has ended.
