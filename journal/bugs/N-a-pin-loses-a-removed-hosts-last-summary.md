# N: a pin loses the last summary of a host that was then removed

State: fixed

**Found by** a seeded test, after reading what else a pull reads.

**How it showed.** A host had been dead for over 17 minutes when some time was pinned, and other hosts' processes could be pulled. Once the host was removed and `keep_for` had passed, the same pull was refused.

**Cause.** A host's last summary says which processes it ran. It was kept only while the host was on the roster.

**Fix.** A pin keeps that of each removed host which a verdict on its time would look for. A verdict also looks for it in the archive, which it did not.

**Test.** `TestAPinIsHeldJustIfItPullsAsItFirstDid` in `test/deletion`.

**Cost.** One summary of each such host, without its chunks.
