# O77: a test accepted "missed a stall" with no stall in sight

State: fixed

**Who found it.** A review of the journal.
**Cause.** The rerun did not say which stall it meant, so `assumedBesidesStalls` could not look for it.
**Fix.** Its JSON has `stall_ended`. The test demands a recorded event of that process at that very time, after a gap.
**Test.** `TestAStallThatIsMissedOrCrossedIsNamed`; `TestAnAddressWithNoHostReachesARecordedProcess`
**Cost.** None.
