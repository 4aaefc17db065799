# page: the team's page offers to delay a log line, and a trace's rerun has no symptom

State: fixed

**Found by** a test of the pages in Chromium.
**How it showed.** The first failed, and the second gave no verdict.
**Cause.** Every row had the form, and it borrowed the symptom from one that only a history has.
**Fix.** Only messages have it, with a box of their own for the symptom.
**Test.** `TestOnlyAMessageCanBeLateAndATraceTakesASymptom`.
**Cost.** None.
