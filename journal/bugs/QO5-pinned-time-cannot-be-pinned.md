# QO5: pinned time cannot be pinned again

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After `keep_for`, a narrower pin inside a held one was refused, though its time pulled.

**Cause.** A new pin was compared only with the horizon.

**Fix.** It is compared with the time that has expired, as a pull is. The new pin is stored before the old ones are read, so a sweep that sees the old one removed sees the new one.

**Test.** `TestAPinCanBeNarrowedAfterItsTimeHasExpired` in `internal/store/recorder`.

**Cost.** None.
