# SC4: the time of a second alert of one name is not pinned

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** Two rules of one name fired 110 s apart, with a `for` of a minute and of an hour. Both got a 200, and 59 of the second's 80 minutes were in no pin.

**Cause.** An alert shared any pin of its name from within two minutes, whatever time that had.

**Fix.** It shares a pin only if that has all of its time, and otherwise gets its own. A pin cannot be widened, so one that follows another of its name is two minutes wider on each side, and a storm still takes one pin in two minutes for each rule. Two rules that fire in one second differ by a millisecond in their pins' names.

**Test.** The seeded `TestAllOfEveryAlertsTimeIsPinned` in `internal/alerts`.

**Cost.** Such an alert is listed twice, and keeps four minutes more.
