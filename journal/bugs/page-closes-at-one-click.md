# page: one click deletes an investigation's windows, and nothing shows it

State: fixed

**Found by** a test of the pages in Chromium.
**How it showed.** With a long side list nothing changed in view. The forms stayed, and then failed with advice that could not be followed.
**Cause.** Only a sentence at the top of the side list said that it was closed.
**Fix.** A box must be ticked first. The answer has `closed`, and the page then has a banner, and no form but that for notes.
**Test.** `TestClosingIsConfirmedAndThenShown`.
**Cost.** None.
