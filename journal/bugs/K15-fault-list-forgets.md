# K15: `fault list` forgets a fault that is in force

State: fixed

**How it showed.** After every recorder had restarted, the list was empty while hosts went on failing requests.
**Cause.** Notices of faults were only in the recorders' memory, and nobody repeats them.
**Fix.** A recorder stores each notice of faults that it hears, and posts those that have not expired before it takes calls. A failure to store never holds up a clear.
**Test.** `TestFaultsAreStillListedAfterEveryRecorderRestarts` in `recorder`
**Cost.** One sync for each `fault apply` or `fault clear`, and one more topic (reasoned).
**Checked.** By reading, its case, and 30 runs of its tests on a loaded machine. Nothing was found.
