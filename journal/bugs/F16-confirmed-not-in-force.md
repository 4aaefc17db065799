# F16: a confirmed fault is not in force

State: fixed

**How it showed.** Four commands of twelve faults, run together, were all confirmed, and sixteen faults did nothing.

**Cause.** Each command checked the limit of 32 by itself. Agents kept the first 32 rules and confirmed them all.

**Fix.** An agent takes a command's faults whole or not at all, and its receipt names those without room. The command then withdraws them everywhere, and fails.

**Test.** `TestAHostTakesAFileWholeOrSaysThatItHasNoRoom` in `internal/fault`

**Cost.** Protocol: new fields in bulletins and receipts. Reasoned.

**Checked.** The case passes, and the test fails with the fix disabled.
