# N-unsure-pin-is-confirmed: a pin was confirmed for time that had been given up

State: fixed

**How it showed.** With one recorder down and another emptied, `pin add` succeeded for time before a horizon that only those two had stored.
**Cause.** The horizon was read after the pin was stored, but an incomplete answer was believed.
**Fix.** An unsure read fails the pin. The first read is checked too, before anything is written: a new item could otherwise hide a confirmed pin of that name which cannot be seen.
**Test.** `TestNoPinIsConfirmedOrLostWhileOthersCannotBeSeen` in `internal/store/retention`
