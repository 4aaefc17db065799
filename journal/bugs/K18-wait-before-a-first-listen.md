# K18: a first listen waits 1.5 s

State: open

**How it showed.** In a fleet of several machines, a starting service is held for 1.5 s at each address that is new.
**Cause.** Other machines learn of a listener through their agents, and a client that connects sooner has no tags until then.
**Tried.** A connection now gets its tags as soon as the news comes, so without the wait only its first second would lack them. The wait was kept, since those deliveries could be stored before their sends (S2), which is worse than a late start. Next: let a new listener receive tags for a few seconds at a UDP port that follows from its own, and have clients try that port on the fleet's machines.
**Test.** `TestKnownIssueAFirstListenWaits` in `test/fleet`
**Cost.** None.
