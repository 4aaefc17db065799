# TF2: a dump breaks a tie otherwise

State: fixed

**Found by** a test of the fix for SD11, against the same delay made live.
**How it showed.** Two jobs tied on their date. The real server gave the newer first, and a copy from a dump the older, for a confirmed `absent`. So it was with a batch of ten whose first was acted on.
**Cause.** A column of times was taken to have no ties. Ties were counted only at the limit, and not for a read that locks.
**Fix.** After other writes, a read of a dump is made twice more, with its ties broken by its own columns upwards and downwards. If those have other rows, the answer is a guess. If they have the same rows in another order, a control gets that order. An answer with no `ORDER BY` gets the same control, reversed. Two orders are all that two rows have; with more, the verdict states that condition and is not `confirmed`. A limit that cannot be tried, as in a subquery, needs a unique column in its order. So do `DISTINCT ON`, `row_number`, `string_agg` and their like, which a test of this fix found to be missed (TK4).
**Tried.** `FETCH ... WITH TIES` found ties only at the limit, and PostgreSQL refuses it beside `SKIP LOCKED`. Sorting by `ctid` fails for joins and groups.
**Test.** `TestADumpDoesNotBreakATie`.
**Cost.** Two queries on the copy for each such read, and one more run if any has another order. `UPDATE ... WHERE id = (SELECT ... ORDER BY due LIMIT 1)` now needs a base backup.
