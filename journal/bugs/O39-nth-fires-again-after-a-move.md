# O39: a fault with nth fires again after a move or a reboot

State: open

**Found by** a review of the limits that the documents admit.
**How it shows.** The next life of the process counts from 0 in its new host folder.
**Cause.** The count is a file in that folder.
**Tried.** Nothing in code. Agents could spread the counts, but a machine that dies as the fault fires would still lose its own. To be sure, the service would have to wait for a recorder before each match.
**Test.** `TestKnownIssueAnNthFaultFiresAgainOnAnotherHost` in `internal/shim/live`
