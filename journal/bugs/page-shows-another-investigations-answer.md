# page: an address can mix two investigations

State: fixed

**Found by** a test of the pages in Chromium.
**How it showed.** One investigation's address with another's answer showed that answer under the wrong title. With `?e=garbage`, adding a note failed.
**Cause.** Neither part of the address was held against what the server gave.
**Fix.** The page refuses such an answer, and a note names only an event that is shown as chosen.
**Test.** `TestAnAnswerIsShownOnlyInItsOwnInvestigation`, `TestANoteIgnoresAnEventThatThePageDoesNotShow`.
**Cost.** None.
