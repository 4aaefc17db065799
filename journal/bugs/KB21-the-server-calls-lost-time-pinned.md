# KB21: the server calls lost time pinned

State: fixed

**Found by** a reading of the journal.
**How it showed.** An investigation said that it was pinned while its pin was listed, though a cluster had lost the data.
**Cause.** The server read only the pins' names.
**Fix.** It verifies one investigation's pins each minute, as `pin list` does, and shows what that finds. An investigation of the future is refused.
**Test.** `TestAnInvestigationIsNotCalledPinnedIfItsTimeIsLostOrYetToCome`.
**Cost.** One judgement of about 20 minutes of the fleet each minute. With 80 investigations, a loss can go unshown for 80 minutes.
