# N-short-tags-can-be-guessed: a local user can guess at a distant peer's tags

State: fixed

**How it showed.** By reading. A short tag has a MAC of 24 bits, and was taken from any loopback address at the peer's port. If the peer is on another machine, any user can bind that port here, and had a new guess after each of the peer's writes: about half an hour's work at 10,000 writes a second.
**Cause.** The receiver did not check that the connection was one on which short tags are sent.
**Fix.** It takes them only for a connection over loopback or a Unix socket, whose peer holds that port itself.
**Test.** `TestOnlyAPeerOverLoopbackMaySendShortMessages` in `internal/shim/live`
**Cost.** None.
