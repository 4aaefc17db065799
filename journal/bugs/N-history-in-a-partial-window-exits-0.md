# A history that found nothing in a partial window exited 0

State: fixed

**Symptom.** `history W TEXT --offline`, with the text only in processes that a lazy window had not fetched, listed nothing and exited 0. It did say that the window was partial, but a script would take the text for absent.

**Cause.** Only the form with `-o` made the check.

**Fix.** Both forms exit 3. `TestAHistoryDoesNotDenyWhatAPartialWindowMayLack` checks the form with a window.
