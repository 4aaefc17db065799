# N: another shipment's race spoiled a cure

State: fixed

**Found by** the demonstration, in one run of the whole suite in four. It was never in a release.
**How it showed.** A true cure was inconclusive, since the rerun had an alarm for another contested shipment.
**Cause.** [SD16](SD16-explain-confirmed-another-victim.md)'s rule took any like request that was served at the same time for the story's rival. That run's window was not kept, so which of the rule's two branches fired is not known.
**Fix.** The rule does not apply if two of the story's own requests from outside overlapped. Its text then names what they raced for.
**Test.** `TestAnotherRaceDoesNotSpoilTheCureOfAStoryThatHasBothRivals`.
**Cost.** In such a story, a symptom that moves to a third request is not noticed, as in 0.8.
