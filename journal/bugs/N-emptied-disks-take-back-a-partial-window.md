# N: sealed time is called broken while a fenced cluster cannot be read

State: fixed

**How it showed.** Seed 2300492, one of 1,500 of a changing fleet. A cluster's recorders lost their power and their disks again and again. Three seconds that had been listed as sealed were listed as broken (`it needs events that were never stored`) while that cluster had no quorum. Nothing of that time was lost.
**Cause.** No summaries are read from a cluster whose manifest cannot be read, so its processes are unknown senders. An unknown sender is given up once no host or cluster is awaited. A fenced cluster is awaited only through the last cut that another has seen, and none of this one's had been seen. So summaries that could not be read were taken for ones that were never stored.
**Fix.** While any cluster cannot be read, time that would be broken for an unknown sender is open, and waits for that cluster's manifest. The change only turns broken into open, so it seals nothing.
**Test.** `TestASenderInAClusterThatCannotBeReadIsAwaited` in `internal/seal`, and the seed in `TestTheFleetChanges`
**Cost.** While a cluster cannot be read, `pull` waits for such time before it refuses, even if the sender is really lost (reasoned).
**Checked.** By reading: the open obstacle covers just the time that the broken one did, `pull` accepts neither, and no seal is stored from either. A real hole in the same segment may be shown as open until the cluster can be read. 1,087 fresh seeds of a changing fleet passed.
