# KB30: `check` never finished at full size, and showed no progress

State: fixed

**Found by** the third run at full size, where it was stopped after 155 s.
**How it showed.** It printed "ordered 0 of 1 slices", and then nothing. The line came only when a count changed, and one that followed within 2 s was dropped.
**Cause.** It was most likely slow and not stuck. A check first orders the window, and a minute of 2,400 processes takes one task two to four minutes (estimated). A seam that is undone repeats that with twice the memory.
**Fix.** Ordering shows a percentage that its tasks report, and the linking of late messages is a stage of its own. Planning says that it is still going on.
From a million process-seconds, workers check the window as it was recorded, from its epochs' stored plans. That verifies every hash, log and table, and each message whose tag or header names its send. The report says that the others were not checked, and `--thorough` orders first, as before.
A kept read that does not fit the write which its tag names is counted there, and is no damage: ordering overrides such tags. Falling back on the whole check for those was rejected, since one in 200 million would then have every check ordered.
**Test.** `TestACheckAsRecordedClaimsOnlyWhatItChecked`, and `TestOrderingTellsHowFarItsTasksHaveGot`.
**Cost.** A very large window's default check proves less: in the production profile, about half of the routes pass NAT or a proxy. Neither check has run at full size.
