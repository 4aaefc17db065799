# SK13: `mcp` leaves its windows behind

State: fixed

**Found by** a test of the team's server.
**How it showed.** When its client stopped reading, it died of SIGPIPE, and its windows stayed in the clear.
**Cause.** Go ends a program on a broken stdout unless the signal is caught.
**Fix.** It is caught, so the write fails and the folder is deleted.
**Test.** `TestMCPDeletesItsFolderWhenItsClientStopsReading`.
**Cost.** None.
