# SK7: a reader closes what others have noted

State: fixed

**Found by** a test of the team's server.
**How it showed.** A program with only `read` closed an alert's investigation that had others' notes, and its pin went.
**Cause.** Only others' steps counted.
**Fix.** Notes count, and an alert's investigation is everyone's. A reader could also rerun with another's private symptom, by naming that answer as the window, and now cannot.
**Test.** `TestOthersWorkIsKnownBySubjectAndIncludesNotesAndSymptoms` in `internal/team/investigate`.
**Cost.** None.
