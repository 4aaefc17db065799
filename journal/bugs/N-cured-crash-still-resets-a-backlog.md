# N: a cured crash still resets a connection that it had not accepted

State: partly fixed

**How it showed.** The case of [F2](F2-cured-crash-restarts.md) failed about one run in ten, in 0.2 too. In the rerun the server lived, and one probe still got "connection reset by peer", with nothing listed.
**Cause.** Live, that connection was in the listener's backlog at the crash. It had no other end in the record, so nothing questioned its recorded answers.
**Fix.** A dial with no recorded other end is made again if the change has reached its listener, and that listener closed within a second in the recording. It is not, if the listener had accepted a connection with no known other end since a second before the dial: that may be this one, without tags, and it would be served twice.
**Tried.** Without that exception, 13 requests on untagged connections were served twice. Next: tell the accepted connections from the dial by their addresses.
**Test.** `TestAConnectionThatDiedInABacklogIsMadeAgainIfItsListenerLives` and `TestAnUntaggedConnectionThatWasAcceptedIsNotMadeAgain` in `internal/rerun/world`; `TestKnownIssueABacklogIsStillResetBesideAnOutsideClient` there shows what is left. The window that showed it was rerun, and had no reset.
**Cost.** None.
**Checked.** Against `SO_REUSEPORT` and Unix listeners, which showed the duplicates, and against tagged and outside clients, which had none. The case then passed 10 runs of 10.
