# TH8: `debug` took a spell at the messages level for the window's end

State: fixed

**Found by** a test of `debug` on a pulled window.
**How it showed.** It said that the window had no more of the process, though that had later, exact requests.
**Cause.** A segment with no next one was taken for the last.
**Fix.** It says why it stops, and from which event to debug again. One process cannot go on across such a spell, since its memory there is unknown.
**Test.** `TestDebugSaysThatAWindowEndsOnlyIfItDoes`.
**Cost.** None.
