# F17: a rerun fails the first write after a close

State: fixed

**How it showed.** A shipper that loses every other line live lost none.

**Cause.** A write failed as soon as the peer's close had arrived.

**Fix.** On TCP the write succeeds and is lost, and those after the returning reset fail.

**Test.** `TestTheFirstWriteToAClosedConnectionIsLost` in `internal/rerun/world`

**Cost.** None.
