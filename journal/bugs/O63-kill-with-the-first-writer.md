# O63: a kill of a starting service and its image's writer makes a hole

State: fixed

**Found by** a review of the journal.
**How it showed.** By reading: a container's kill ends the writer too, and the first segment then had no image.
**Cause and fix.** Those of B2, whose fix covers this: until an image is complete the log holds every payload, so that time counts as at the messages level.
**Test.** `TestAServiceThatIsKilledWithItsFirstWriterLosesNothing` in `test/conformance`. It demands no hole and every line, which is the demand that [had been dropped](../test-review.md#weaker-and-not-restored).
**Cost.** That time has no state to replay.
