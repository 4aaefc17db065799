# SG5: the same e-mail address is the same person

State: fixed

**Found by** a test against an identity provider's documented behaviour.
**How it showed.** A second account with Ada's address, unverified, closed her investigation and was shown as her.
**Cause.** Records were compared by name, and an address was trusted unless it was marked as unverified.
**Fix.** Records have the subject, and go by that. An address is a name by itself only if it is verified. A token that was issued to another client is refused too.
**Test.** `TestOthersWorkIsKnownBySubjectAndIncludesNotesAndSymptoms` in `internal/team/investigate`.
**Cost.** An earlier record has no subject, so closing it takes `bodies`.
