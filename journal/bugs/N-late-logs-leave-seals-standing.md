# Late logs of a removed or replaced host leave its seals standing

State: fixed

**How it showed.** By reading, and then in the tests below. A host ran on while cut off, was removed, and rebooted. Its spool showed that it had run after the removal, and the time until its reboot stayed sealed without it. Likewise, `windows` went on showing the seals that were stored while a silent machine was taken as replaced.

**Cause.** Only a join by the same incarnation voided a removal, and an incarnation's return kept no note of the time that it had missed.

**Fix.** A join carries the last promise of the earlier boot, which voids a removal that it is beyond. The roster keeps the time that a returning incarnation missed, and stored seals of that time are judged afresh.

**Test.** `TestAHostThatRanOnAfterItsRemovalSaysSoAfterAReboot` in `internal/host/agent`; `TestLateLogsOfAnEarlierBootVoidARemoval` and `TestAMachineThatWasWronglyTakenAsReplacedVoidsStoredSeals` in `internal/seal`

**Cost.** Format and protocol: two new fields in the roster, and one in the request to join.
