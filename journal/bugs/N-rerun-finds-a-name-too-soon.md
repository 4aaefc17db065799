# N: in a rerun, a link leads to a name that is yet to be made

State: fixed

**How it showed.** Found by a review of [the fix for names of the live run](N-rerun-shows-live-names-silently.md). A service made a Unix socket at its second request, and looked at a link to it at every request. With the first request delayed by 2 s, the link led to the socket before that was made, and nothing about it was listed.
**Cause.** Only names that one run never made were considered. A delay mostly has both runs make a name, at different times. A link that the process had made itself was not considered at all.
**Fix.** A name that is first found, or is missed, between those two times is listed as assumed, unless it is too old to be the new one. That is one line for a process.
**Test.** `TestALinkToANameThatTheRerunMakesAtAnotherTimeIsAssumed` in `internal/rerun/simkernel`
**Cost.** One more assumption for a process that looks for names while another of its host makes one 2 ms or more from its recorded time. Only the first making of each name is compared. Reasoned.
