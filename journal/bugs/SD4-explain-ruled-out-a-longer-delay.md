# SD4: `explain` ruled out timing, though a delay of 1.5 s cured

State: fixed

**Found by.** A test that held verdicts against the same change made live.
**How it showed.** A cache's entry was stale for a second, and the story lasted 50 ms.
**Cause.** No delay was longer than 2.5 times the story.
**Fix.** A search that has found nothing delays each event by all that the window has room for, and its conclusion states that length. A probe that rests on a [proxy's choice](../choices-of-a-proxy.md) rules nothing out.
**Test.** `TestADelayThatOutlastsTheStoryIsTried`, `TestAProbeThatRestsOnAProxysChoiceRulesNothingOut`
**Cost.** Up to 48 more reruns, to the window's end, when there is no cause.
