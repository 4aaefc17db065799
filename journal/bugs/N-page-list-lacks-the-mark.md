# N: the page lists a history with no mark on events whose order is uncertain

State: fixed

**How it showed.** `history` printed `~` beside an event, and the same list in `reprise ui` showed nothing until that event was chosen. The timers, faults and exits that the page adds to a history were never marked.
**Cause.** Only the panel of one event read `order_uncertain`.
**Fix.** The list has `~` after the time too, and the added events are marked as others are.
**Test.** `TestTheListMarksAnUncertainOrder` in `internal/web`; `TestEventsThatAreAddedToAHistoryAreMarked` in `internal/query/inspect`
**Cost.** None.
