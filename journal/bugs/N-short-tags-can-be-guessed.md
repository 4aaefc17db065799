# N-short-tags-can-be-guessed: a local user can guess at a distant peer's tags

State: fixed

**How it showed.** By reading. A short tag had a MAC of 24 bits, and was taken from any loopback address at the peer's port. If the peer is on another machine, any user can bind that port here, and had a new guess after each of the peer's writes: about half an hour's work at 10,000 writes a second.
**Cause.** The receiver did not check where a connection's tags come from, and did not limit guesses over time.
**Fix.** A connection takes short tags only from its peer's address and port, and allows 8 wrong ones in 5 minutes. After that it asks for long ones until that time is up. Between machines the MAC has 32 bits, so a forger who can use the peer's address needs about 5,000 years for one connection. Over loopback it has 20, since the peer holds the port against other users.
**Test.** `TestOnlyAPeerOverLoopbackMayUseTheShortestMAC` and `TestAForgerHasFewGuessesAtAShortMAC` in `internal/shim/live`
**Cost.** Such a forger, or a burst of losses, can make a connection lose a round trip's tags, and then use long ones for 5 minutes (reasoned).
