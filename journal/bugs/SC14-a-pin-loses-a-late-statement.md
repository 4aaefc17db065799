# SC14: a pin loses an inventory's late statement

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** The API server was away for 25 minutes after a pinned incident. Once `keep_for` had passed, the window was open for ever, and `pin list` said that it was held.

**Cause.** The sweeper kept the summaries within a margin of the pin. The statement of the pinned time was in one from after the API server's return.

**Fix.** It also keeps a summary whose statement covers time near a pin. `Summary.Extent` is unchanged, since losses are dated by it. `pin list` counts every wait of a pull against the pin, and not only a wait for a host's log.

**Test.** `TestAPinIsHeldJustIfItPullsAsItFirstDid` in `test/deletion`.

**Cost.** A pin keeps one more summary of each host, with its chunks. A statement that was already deleted stays lost, and `pin list` shows its host as awaited.
