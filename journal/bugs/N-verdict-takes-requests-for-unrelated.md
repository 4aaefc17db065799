# N: a verdict is false where two requests to a store only seem unrelated

State: fixed

**How it showed.** Two reviews staged races through real servers that got a false verdict, with `confirmed`: one store at two addresses, joins, quoted names, values with two spellings, WATCH, unique columns, files and callbacks. [The list](../rerun-verdicts.md#what-two-reviews-found) has each.
A line of output in two writes was also missed, and with several matches only the first had to be cured.
**Fix.** Each now widens what a request may touch. All of the reviews' recordings then gave `inconclusive`, or the true verdict. [What is left](N-rerun-trusts-a-view.md) needs a database's schema.
**Test.** The tables of `internal/rerun/stores/check_test.go` have the cases in SQL and Redis. Two addresses, files, callbacks, the split line and several matches were checked only on those recordings, and have no test.
