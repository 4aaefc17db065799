# `debug` showed wrong values in a partly dead struct

State: fixed

**Found by** a reading of the limits that the documents admit.
**How it showed.** A confirmed hold was `Confirmed: false`.
**Cause.** Delve fills the pieces that the compiler has dropped with zeros. Only `state` checked for that.
**Fix.** The relay to Delve's server makes the same check for every client, on a connection of its own. DAP's answers have no locations, so it follows which frame each is about.
**Logpoints.** Delve formats a logpoint's message itself, and has resumed the process before the relay sees it, so nothing can be checked. So the relay refuses one that prints a value, and the editor shows why.
**Test.** `TestStateShowsNoValueThatItDoesNotKnow` and `TestDebugShowsNoPartlyDeadStructAtAStopOrToAnEditor` in `internal/cli`. `TestALogpointThatPrintsValuesIsRefused` is beside them.
**Cost.** The known fields of such a variable are hidden too.
