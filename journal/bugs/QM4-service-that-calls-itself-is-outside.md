# QM4: a service that called itself through a translated address was outside

State: fixed

**Found by** an independent test of the core.
**How it showed.** Raw TCP and UDP from a process to itself, through DNAT, were `outside` at both ends.
**Cause.** Pairing passed over two ends of one process, so that a recorded relay would not be its own peer. A window of one process was not paired at all.
**Fix.** Such ends are `unknown` if the write comes first. A relay reads first, and keeps its outside peers. They are not linked, since a rerun does not carry a connection within a process.
**Test.** `TestAProcessThatCallsItselfIsNotOutside` in `internal/query/inspect`
**Cost.** A pull of one process reads its logs for pairing. A relay's datagrams are `unknown` if the same bytes pass it again.
