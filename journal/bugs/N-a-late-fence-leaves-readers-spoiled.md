# A late fence left a lost host's readers spoiled for good

State: fixed

**Found by** `TestALostHostCostsOnlyThoseThatNeedIt`, on an overloaded machine.
**How it showed.** A process on a healthy host had a gap, "waiting for host lost: its log", that never closed. It began 13 s after the lost host was last heard.
**Cause.** Readers keep what they read only once they hear of the fence. The checks for uploads covered `fence_after` and 10 s more. A recorder blames nobody for its own delay, so it can fence later than that, and nothing asked for the frames in between.
**Fix.** A fence of a host or a cluster that is over 3 s late has the time up to it checked too.
**Test.** `TestAllTheTimeUntilALateFenceIsSuspected`.
**Cost.** A late fence has more time judged. Only the recorder that fenced makes those checks, so they are lost if it ends first.
