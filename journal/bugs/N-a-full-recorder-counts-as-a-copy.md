# N: `reprise_copies` counts a recorder that has stopped copying

State: fixed

**How it showed.** A tester of storage found it. One of three recorders had a full disk for 50 s, and `reprise_copies` stayed at 3, so `RepriseLacksACopy` would not have fired. `status` did say that the disk was full.
**Cause.** The monitor counted the recorders that had caught up once, and lost nothing since. That does not say that they still follow their peers.
**Fix.** A recorder counts only if it was level with some peer that answers within the last 30 s, or if none answers.
**Test.** `TestARecorderThatHasFallenBehindIsNoCopy` in `internal/monitor`.
**Cost.** None.
**Checked.** The script that first showed it on real processes now passes.
A review read the fix, and ran nothing. By reading, two recorders that are both full may be level with each other, and so both count.
