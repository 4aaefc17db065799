# N: a cut does not await a host whose first process starts after it

State: fixed

**Found by** reading the rule that [closes a cut](../closing-cuts.md).
**How it shows.** A host's stamps are 4 s ahead, and its first process writes at 11 s by them. Another host can read that at 7 s. A cut at 8 s is sealed with logs only through 8.1 s, so its window would have the read and not the write.
With a process on that host before the cut, the logs are read far enough.
**Cause.** `clockbounds.Evidence.Hosts` left out each clock on which nothing had run by the cut, and it judged that by the host's own stamps. It awaited nothing of a host that was idle at the cut, which was the same mistake.
**Fix.** An idle host is awaited like any other, until it has been idle for the greatest skew or has said farewell. That costs nothing while its agent runs, since it ships its exchanges anyway. The last second of an idle host that is lost is now partial, as a busy one's is.
A clock that begins within 5 s after the cut is not awaited, or any host that joined could take back a seal; but what its summaries show extends the logs that are read. If it has none yet, the window does not name that host, and the read is from outside it.
**Tried.** At first such a clock also had a say in whether the cut was closed. In seed 9000002 of the simulation a second host then took away the watermarks that a fleet on one clock needs no exchange for, after the seal.
**Test.** `TestACutAwaitsAHostsFirstProcess` in `internal/seal`.
