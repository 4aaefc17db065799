# SA1: a long pull panics if its processes start late in it

State: fixed

**Found by** a test of the core.

**How it showed.** `pull --process` of 155 s panicked with "slice bounds out of range" if the process started 90 s into it. `replay` of such an opened window killed every worker.

**Cause.** A slice with no log left its earliest time at `noSeam`, and `Scales.Within` then took the knots from a later index to an earlier one.

**Fix.** A slice's scales begin no later than the slice does. That also gives a slice whose only logs follow the cut the knots that it needs.

**Test.** `TestSlicesWithNoLogAreOrdered` in `internal/query/inspect`.

**Cost.** None.
