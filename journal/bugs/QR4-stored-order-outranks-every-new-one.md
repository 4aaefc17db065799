# QR4: a stored order outranks every new one

State: fixed

**Found by** an independent test of the fixes to stored orders.

**How it showed.** A fleet whose time was 6 hours ahead was founded again. `mode set` and `fault apply` then changed nothing on its hosts.

**Cause.** Since the fix of [QO3](QO3-restore-revives-a-cleared-fault.md), agents store orders. The later of two orders stands, and the old ones were dated in the new fleet's future.

**Fix.** An agent that starts deletes the stored orders that are dated over 5 s after the time that its recorders tell.

**Test.** `TestAnAgentForgetsOrdersThatAreDatedAheadOfItsFleet` in `internal/host/agent`.

**Cost.** An agent with stored orders watches the board only once a recorder has told it the time.
