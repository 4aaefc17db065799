# TE8: new hashing takes no time

State: partly fixed

**Found by** a test of the real programs.

A false `absent`, confirmed: computing that the recording lacks takes almost no time in a rerun, and is no guess, if it makes few preemption checks.

Promised (P101, P82): a verdict is true or inconclusive, and every guess is listed.
A request that is 500 ms late misses a cache, and hashes 300 MB with SHA-512, a megabyte at a time. Live that is over its limit of 100 ms.
With DERIVE=1 it runs PBKDF2 instead, and another request in the window does 40 ms of plain arithmetic, with more checks than that. Without that request, it is a guess.

Cause: simkernel/computing.go, noteComputing, the fix of SD13, counts only full slices' worth of checks. Work in assembly has too few to fill one.
And any recorded stretch with as many checks excuses new work, though it is other code and many times quicker.

CONTROL=1 delays the request by 20 ms, so that it hits the cache.

**Half is fixed.** The form with `DERIVE=1` is now a guess. For assembly, only the real CPU time of a step could show the work, which would make a verdict depend on the machine. That has not been tried; see also [the spin](N-rerun-spins-in-assembly.md).

**Test.** `test/known/testdata/TE8-new-hashing-takes-no-time.py`.
