# N: a pin loses the exchanges that close its cut

State: fixed

**Found by** reading the sweeper, and then shown by a seeded test.

**How it showed.** A host was cut off for 20 minutes around a pinned time, came back, and later left. After `keep_for`, a pull that had worked said "waiting for host other: its log" for ever. A stored seal hid this, and so did a host that stayed or was idle.

**Cause.** The cut is closed by the first exchanges after the silence, which lay beyond the pin's margin.

**Fix.** The sweeper keeps a minute on each side of both ends of any silence of over 5 minutes that a pin falls in. It finds those in its own summaries' exchanges and in every cluster's roster. [held-pins.md](../held-pins.md) has the options.

**Test.** `TestAPinIsHeldJustIfItPullsAsItFirstDid` in `test/deletion`.

**Cost.** Four minutes of every host's data for each such silence, which `pin_limit` does not count.
