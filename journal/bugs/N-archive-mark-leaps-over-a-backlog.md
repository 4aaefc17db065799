# N: the archive's mark leaps over a backlog, and retention deletes time that was never copied

State: fixed

**How it showed.** A tester of the operator's tools found it. The bucket was away for hours, and a host restarted cleanly meanwhile. At the first turn after the bucket's return, `status` said that the archive was copied through that restart. `keep_for` then deleted a sealed window that had not been copied, with no warning.
**Cause.** The mark waited only for current memberships, and took each as copied up to its start. The time of a membership that had ended did not count.
**Fix.** The mark passes no host's copy while the recorders hold more of that host, whatever its membership.
**Test.** `TestABacklogOfAnEndedMembershipHoldsTheMarkBack` in `internal/store/archive`, which fails without the fix.
**Cost.** Recorders keep a backlog until it is copied, as was promised. A mark never moves back, so one that 0.4 set too far stands until the copy has passed it.
**Checked.** The script that first showed it on real processes now passes. A review read it for marks that stall or leap, with hosts that are new, forgotten or long away, and found none.
