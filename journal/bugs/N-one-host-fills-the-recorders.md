# N: one host can fill its cluster's recorders

State: open

**How it showed.** One agent's certificate stored chunks until the disk was full, and another host's were then refused. So no later time is sealed. What was sealed stays, unless `keep_size` is set: then the oldest windows that are not pinned expire to make room. By reading, chunks that a summary dates far ahead do not expire either, even once the certificate is revoked.
**Cause.** Each call and connection has limits, but nothing bounds a host's total. A chunk is named by its hash and stored once, and a disk does not note whose it is.
**Tried.** No fix was built. A fixed share is wrong for an ordinary fleet, in which one host may write nearly everything, and a fleet of one host writes all of it. A bound on the rate would slow an agent that ships its spool after an outage. Either would refuse honest data, and one host can keep time from being sealed anyway, by reporting a hole.
Left to try: a quota that the operator sets, which needs each chunk's owner in the index and in what recorders copy from each other; and a bound on how far ahead a summary may date its chunks, which must allow for a wrong clock.
**Test.** `TestKnownIssueOneHostCanFillTheRecorders` in `internal/recorder`
**Cost.** None.
