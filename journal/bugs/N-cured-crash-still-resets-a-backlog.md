# N: a cured crash still resets a connection that it had not accepted

State: fixed

**How it showed.** The case of [F2](F2-cured-crash-restarts.md) failed about one run in ten, in 0.2 too. In the rerun the server lived, and one probe still got "connection reset by peer", with nothing listed. In 0.3 that remained if the server had just accepted an outside client, if the reset came before the dial had ended, or if the change reached the server only after the dial.
**Cause.** Live, that connection was in the listener's backlog at the crash. It had no other end in the record, so nothing questioned its recorded answers.
**Fix.** A dial with no recorded other end is made again if the change has reached a listener of its address that closed within a second in the recording, and if it cannot have been accepted: it read no bytes, and no listener there accepted a connection with its address. An accepted one would be served twice. Where NAT or a Unix socket hides the address, or the dial was too early, the recorded end stands. Every such end is now listed as assumed once the change has reached the other process.
**Test.** `TestAConnectionThatDiedInABacklogIsMadeAgainIfItsListenerLives`, `TestAnUntaggedConnectionThatWasAcceptedIsNotMadeAgain`, `TestABacklogIsNotResetBesideAnOutsideClient` and `TestADialBeforeACuredCrashIsMadeAgainOrListed` in `internal/rerun/simkernel`
**Cost.** None.
