# page: the page lists searches as faults

State: fixed

**Found by** a test of the pages in Chromium.
**How it showed.** Each search was under "Faults, injected on purpose", and pushed real ones off the list.
**Cause.** Every audit entry but a pull was taken.
**Fix.** Only those that change the fleet are.
**Test.** `TestASearchIsNotListedAsAFault`.
**Cost.** None.
