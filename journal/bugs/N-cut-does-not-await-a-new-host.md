# N: a cut does not await a host whose first process starts after it

State: open

**Found by** reading the rule that [closes a cut](../closing-cuts.md).
**How it shows.** A host's stamps are 4 s ahead, and its first process writes at 11 s by them. Another host can read that at 7 s. A cut at 8 s is sealed with logs only through 8.1 s, so its window would have the read and not the write.
With a process on that host before the cut, the logs are read far enough.
**Cause.** `clockbounds.Evidence.Hosts` leaves out each clock on which nothing had run by the cut, and it judges that by the host's own stamps.
**Why it is open.** To await every such host would let any that joins take back seals.
**Test.** `TestKnownIssueACutDoesNotAwaitAHostsFirstProcess` in `internal/seal`. It shows the cut, and pulls no window.
