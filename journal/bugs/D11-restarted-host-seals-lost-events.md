# D11: a host that is back at once seals the time of its lost events

State: fixed

**How it showed.** With stamps 4 s ahead, a host lost its folder. The new agent's hole ended at its own present, and the lost events were stamped after that.

**Cause.** The hole's end was a clock reading, and a hole that ended before it began was dropped.

**Fix.** A log that ends with neither an exit nor a promise always has a hole just after its last event. The new agent also withholds its promises for as long as stamps can lead: 5 s, or up to 15 s if its last summary shows more. A kept read of a lost write is not made a hole: that write is already inside this one, and the rule would take back seals when such a read comes late.

**Test.** `TestALogThatJustStopsEndsInAHole` in `internal/seal`, `TestTheHoleOfALostFolderCoversStampsThatWereAhead` in `internal/host/collect`

**Cost.** Sealed time: 5 s more is lost at each restart of a host, unless it had left cleanly (reasoned).

**Checked.** The case passes, and so do 2,048 seeds of the simulation and a run of `TestHarshStorm`. The incomplete window that this storm once gave was not reproduced, so its cause is still unknown; [the search for it](../checking.md#the-incomplete-window-of-a-harsh-storm) is recorded.
