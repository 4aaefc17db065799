# N: the page's test hoped for its race

State: fixed

**How it showed.** `TestThePageLeadsFromAShipmentToItsCause` failed 6 times in 176, and 0 times in 144 with the fix. The page was right every time.

**Cause.** The test assumed what chance decides: that the moment it zoomed in on was not idle, that the rival came soon after the notice, and that the guilty race ranked first.

**Fix.** It runs steady traffic, and sends two orders at one instant (`larkspur-load -collide`). No assertion or limit changed, and it fails for each of four planted bugs.

**Test.** `TestThePageLeadsFromAShipmentToItsCause` in `test/fleet`

**Cost.** The test no longer tours a race with a late rival, or on a new connection.
