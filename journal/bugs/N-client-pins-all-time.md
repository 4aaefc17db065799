# N: a client can pin all time, and so stop retention

State: fixed

**How it showed.** A pin from 1970 to the end of time was accepted, after which nothing expires. Pins and audit entries could also take the room that a full disk keeps for the decision to delete.
**Cause.** Recorders checked only the form of a pin.
**Fix.** A recorder refuses a pin that would bring all pinned time, run-ups included, above `pin_limit` (72 h by default). No pin is ever taken away, and one can always be removed. Names are bounded, and so is [how many pins a client may ask for](N-one-client-ends-pinning.md). Pins and audit entries may take only half of the room that deleting may take.
**Test.** `TestAClientCannotPinAllTime` in `internal/store/recorder`, `TestClientsCannotTakeTheRoomThatDeletingNeeds` in `internal/store/disk`
**Cost.** A new setting, which 0.2.0 refuses in a config.
**Checked.** A client could [pin the limit with each recorder](N-pins-race-past-the-limit.md), which is fixed. A lifetime bound on changes let one client end pinning, and was replaced.
