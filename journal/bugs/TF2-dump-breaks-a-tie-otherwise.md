# TF2: dump breaks a tie otherwise

State: open

**Found by** a test of the real programs.

With --scratch, a verdict is true or inconclusive (P101, P113). A variant of SD11 that 332f8e13 misses.

A worker takes the first open job. Two jobs tie, and the real server gives the newer first, since it lies in a freed place. A copy from a dump gives the older first.
No guess is listed, and the verdict is "absent", confirmed.

Cause, in internal/rerun/scratch/postgres/unshown.go: picksRows takes any ORDER BY on a column of dates or times to have no ties, and canCountRivals does not apply
to the usual `LIMIT 1 FOR UPDATE SKIP LOCKED`. With BATCH=1 the worker reads ten jobs and acts on the first: countRivals looks for ties only at the limit, not within it.

CONTROL=1 gives a base backup instead.

**Not yet tried.** Times were trusted so that queries such as Larkspur's keep their verdicts. Counting the ties on the copy, for a locking read too, would need no such trust.

**Test.** `test/known/testdata/TF2-dump-breaks-a-tie-otherwise.py`.
