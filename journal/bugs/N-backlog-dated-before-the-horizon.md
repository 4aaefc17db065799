# N: sealed time turns open for ever after an agent is killed between its spool and its bookmark

State: fixed

**How it showed.** A tester of the core found it in a mild storm (`TestStorm -long 210s -seed 960218419`). Ten seconds that `windows` had shown as sealed became "open: waiting for process eu-1a: its log" for good. One `pull` of that time worked and another was refused. 0.4.0 does the same.
**Cause.** The agent spools a summary, and then moves its bookmark. If it is killed between the two, its successor starts from the earlier promise, and dates any backlog by that. A verdict whose horizon fell between the two promises read the first summary and not the backlog, which was made later. It took the backlog's events for ones still to come, and so never looked further back. If the host or its spool was lost next, it took them for lost.
**Fix.** Events, or an image's fate, that are missing beside a summary which began before the horizon now ask for earlier evidence. This is in the reader, so it mends time that is already stored.
**Test.** `TestABacklogMayBeDatedBeforeAPromiseThatPrecededIt` and `TestNoVerdictDependsOnTheHorizonWhenFlushesAreRepeated` in `internal/seal`. Both fail without the fix.
**Cost.** Such a verdict reads three times as far back, once (reasoned). So does one whose horizon falls within the last summary of a host that was lost.
**Checked.** The script that first showed it on real processes now passes. Of 1,500 seeds of the second test, two still give verdicts that differ by horizon (1084 and 1102). In both, a backlog follows a loss, the verdict from the start calls more time broken than it need, and the milder one is true. A review ran that fault with an archive, [which skipped the backlog](N-archive-skips-a-backlog.md).
