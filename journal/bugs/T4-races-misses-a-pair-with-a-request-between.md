# T4: `races` misses a pair that has a third request between them

State: fixed

**How it showed.** Two claims of one seat were not listed when a look at the seat arrived between them.

**Cause.** Each delivery was tried only against the nearest request and the nearest reply before it.

**Fix.** Every pair is tried. Over 100,000 pairs it tries only the nearest, and says so. Two tests had the old limit built into what they expected; they now expect every pair.

**Test.** `TestRacesAgreeWithVectorClocks` in `internal/query/inspect`

**Cost.** Reasoned: the list is longer, and the work is quadratic in a history's deliveries to one process, up to that bound.

**Checked.** Both changed tests are stricter: one compares every pair with vector clocks, and the other expects one more race.
