# N: a call that a cut held up moved a cluster's time

State: fixed

**Found by** seed 9000007 of the simulation. No release had this.
**How it showed.** A host's clock gained 39 s while it was cut off. After the heal, sealing did not resume for over 63 s.
**Cause.** Inferred from the story's times: a call from 39 s earlier arrived first, so the host looked in step, and its next call looked like the end of a pause of the recorders. They stepped forward, and held that time for 16 s.
**Fix.** A call counts as in step only if its host had been answered within the 5 s before. The seed then passes.
Since then, a call [echoes the recorder's last answer](../deleting.md#paused-recorders), which dates it.
**Test.** `TestACallThatWasHeldUpIsNoAgreement` in `internal/fleettime`
