# R6: a recorded server's reply is said to come from outside

State: fixed

**How it showed.** A reply with no body that closed its connection had the peer `outside`, and no link.
**Cause.** It is delivered after its socket has closed, and took its peer from the request, which was sent before the peer was known.
**Fix.** The driver remembers the peers of the last 4096 tagged streams to close.
**Test.** `TestSearchesSeeAllThatWasSaid` in `internal/instrument`
**Cost.** 96 KiB for each process, touched as it is used (reasoned).
**Checked.** Its case fails before the fix and passes after it. Its test passed without the fix, and now writes the request before the connection is accepted.
