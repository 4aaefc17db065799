# N: a host whose service runs is removed between two of its notices

State: fixed

**How it showed.** Found by a review of the fix for [A1](A1-a-host-can-never-leave.md). A host's agent was dead, and its service was sending standing notices. `hosts remove` was accepted 12 s after one, and time was then sealed without the service until the next.
**Cause.** A notice stood for 5 s, which suits an agent's, and a service sends one every 30 s or more. A short `remove_after` had the same gap.
**Fix.** A notice stands for as long as the next may take: an epoch, 30 s or a second epoch if that is shorter, and 5 s. `hosts remove` waits for that, and is refused once another notice comes. `remove_after` waits too.
**Test.** `TestAHostIsNotRemovedBetweenTwoNotices` in `internal/store/recorder`, and `TestAHostDoesNotExpireBetweenTwoNotices` in `internal/store/catalog`
**Cost.** With the default epoch, a host can be removed only 95 s after its last notice, where that was 5 s. A host that died with its agent has sent none, and waits no longer than before. So a removal is still accepted before the first notice, or after one that was lost; the next undoes it, as A1 says.
**Checked.** In a fleet, the command was refused after 25 s while the service ran, and succeeded after 90 s once it had been killed.
A review removed a host that died with its agent in 6 s, and one that died just after a notice in 94 s; time was then sealed. The command prints nothing while it waits. It also waits for a host whose agent is back since its last notice, so that refusal took 99 s.
