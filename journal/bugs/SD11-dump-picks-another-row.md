# SD11: A dump gave another row to LIMIT

State: fixed

**Found by** a test of verdicts against the same change made live.

**How it showed.** A vacuumed queue put a new row ahead of an older one. A delayed `LIMIT 1` got the older one on the copy: a false `absent`.

**Cause.** A dump lacks the places of rows, and nothing doubted their order.

**Fix.** With a dump, a limit is checked after other writes. A plain read is made again with one more row, or with its ties, and is a guess if more come. Any other is a guess unless it sorts by a unique column or a time, gave fewer rows than it allows, fixes a unique column, or only asks whether a row exists.

**Test.** `TestADumpDoesNotGiveTheRowThatALimitMeetsFirst`.

**Cost.** Such a query needs a base backup. The order of a whole unsorted answer is still believed: doubting it would take the verdict from every double booking that is listed.
