# Y11: one request makes a masked export run for hours

State: fixed

**How it showed.** A query of `a=a=a=...` took 38 s to mask at 64 kB.

**Cause.** The mask looked for pairs inside each value by recursion, and scanned the rest of the text at every level.

**Fix.** The search for names is one pass over the text, and nothing recurses on what is left of it.

**Test.** `TestMaskingTakesLinearTime` in `internal/query/export/mask`

**Cost.** None.

**Checked.** Its case was run again and passed.
