# What a pin must keep, and what "held" means

**The problem.** A pin kept the summaries within 17 minutes of its time, and `pin list` said "held" if the pin's item was stored. Four things that a pull reads can lie elsewhere: an inventory's late statement, the exchanges that end a silence, a dead host's last summary, and a group that has left the config. Each made a pinned window unpullable while it was listed as held.

**The invariant.** A pin is held just if the check that a pull makes passes, and the sweeper keeps all that such a pull reads. `TestAPinIsHeldJustIfItPullsAsItFirstDid` pulls each pin, lets everything else expire, and compares the list, the pull and its chunks. It pulls by process, since a stored seal hides the sweeper's bugs.

## The end of a silence

It took four tries to show this one. A stopped agent's first summary spans the whole pause, and so is near the pin. A process that took no checkpoint raised the run-up, and the margin with it, to 37 minutes. An idle host needs no exchange. What fails is a host that runs throughout, and leaves afterwards.

| Option | Why not, or why |
|---|---|
| Extend the pin through the end of the silence | A host that is away for three days would pin three days of the whole fleet, outside `pin_limit`. |
| Keep each host's first later exchange, and its last summaries | A chain of exchanges needs recorders' clocks of one boot. So each host that leaves would need every other's summaries of that moment: a minute of the fleet for each of thousands of departures. |
| Have the recorder judge each pin, and keep what that read | It is exact, but each recorder would judge up to 500 pins after each start, across clusters, before it could delete. |
| Keep a minute around both ends of the silence | **Chosen.** A group sees its own hosts' silences, and those between clusters, in the exchanges that it stores. The rosters show the fenced hosts of other groups. |

Summaries are read in the order of the disk, which a sweep changes, so the times of each link are kept as stretches and not as a latest time. A host of another group that is silent and not yet fenced is not seen. So in a fleet of several groups a pin keeps at least `fence_after` and two minutes after its end, which `pin_limit` does not count beyond the margin.

## A group that is taken out

Moving pinned data to the main group would need a second way to place summaries, and room there. So the data stays, and `settle` and `status` say so. An archive [stands in for the group](bugs/TC5-archived-time-is-refused-without-its-group.md). The audit log is small and never expires, so a group could never have been removed: each group therefore copies its entries to the main one all the time. Copying only while it drains was considered, and needs a way to tell a stale note from a fresh one if the group is put back into use.
