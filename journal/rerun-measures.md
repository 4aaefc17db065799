# How far a rerun can be believed

`make measure-reruns` runs two measures, in `test/fleet/measure_test.go`. They take minutes, so `make test` leaves them out.
All figures are from a shared machine of 32 cores at a load of 100 to 470, so the recordings are full of stalls. Each is of one recording.
The last column was measured on the changes of that commit, before they were rebased.

## Does a negligible change leave an incident in place?

A random message that came 2.0 to 2.2 s before an incident is delayed by 1 µs. The same incident must still be printed, with the same shipment, job or leader and term. The aim is 99 of 100.

| System | Incident | 0.2.0 (0f9ad99) | With the fixes (5d55128) |
|---|---|---|---|
| Larkspur, 12 processes | A double booking | 40 of 40 | 99 of 100 |
| Leases over HTTP | A job outlives its lease, by a slow path that `math/rand` chooses | 40 of 40 | 100 of 100 |
| A queue over net/rpc, with two consumers | A job is done twice, for the same reason | 40 of 40; but 70 of 100 on a second recording, before the fix for timers | 100 of 100 |
| hashicorp/raft, whose leader is paused | Who wins the election, and in which term | 32 of 40 | 100 of 100 |

That found [pauses that a rerun missed](bugs/N-rerun-misses-a-pause.md) and [timers that ran ahead](bugs/N-rerun-timers-drift.md).
Larkspur's one miss listed messages that were read the other way round; we did not check that those were its cause.

## Do restarts invent a violation?

Three hashicorp/raft replicas are killed six times in 18 s. A random message is delayed by 1 µs, 50 ms or 1 s, and the rerun goes on for 8 s.
All replicas must print the same hash at each index, no term may have two leaders, and none may crash.

| The log is in | Reruns with a violation, in 0.2.0 | With the fixes |
|---|---|---|
| bbolt | 0 of 40; all ended early, at the first restart | 0 of 100; all ended early |
| A file that is appended to | 0 of 40; none ended early | 0 of 100; none ended early |
| The same, with snapshots in folders | **31 of 40** | 0 of 100; 29 ended early |

That found [folders that were listed as they were live](bugs/N-rerun-lists-live-folders.md). A rerun ends early where a restarted process opens a file whose bytes are not known, and its label says so.
With [later fixes to folders](bugs/N-rerun-shows-live-names-silently.md), snapshots gave no violation in 40 reruns, of which 13 ended early.
Since [the next life gets what the last had read](bugs/N-rerun-ends-at-a-file-it-had-read.md), none of 40 ends early, on another recording, and none has a violation.
So with bbolt the measure shows only that nothing is invented: a rerun cannot follow such a cluster through a restart.

## Measured again for 0.4

At a load of 250 to 480, with [the fix for handshakes](bugs/N-rerun-slows-handshakes.md), each of the four systems kept its incident in 100 of 100 reruns. 0.3.0 kept Larkspur's in 150 of 150, on another recording.
So the one miss above did not come again, and its window was not kept. Its cause is not known; it was within the aim, and that rerun had listed a change of order.

## Measured again for 0.5

At a load of 600 to 1,200, with [mapped files](bugs/N-rerun-ends-at-a-database-file.md), restarts invented no violation in 100 reruns for each of the three kinds of log, and no rerun ended early.

At a load of 600 to 1,200, a delay of 1 µs left the election's incident in place in 100 of 100 reruns, the leases' in 100, and **the queue's in only 83**. Larkspur answered no request at that load.
Four of the queue's 22 incidents went. For three, the rerun listed messages that were read the other way round; for one, in four reruns, it listed nothing.
The window was not kept, so the cause is not known. On a second recording, both 0.4.0 and this code kept the incident in 10 reruns of 10.

## On a starved core

At a load of 140 to 250, the queue and Larkspur each kept their incidents in 100 of 100 reruns. So the queue was recorded with its three processes on one core, beside busy loops.
That found the cause of an incident that goes with nothing listed: [a short stall that the rerun misses](bugs/N-rerun-misses-a-short-stall.md). Each row is one recording, with the same 40 delays before and after the fix.

| Busy loops | The queue's nice value | Kept, before | Gone with nothing listed | Kept, after | Gone with nothing listed |
|---|---|---|---|---|---|
| 8 | 5 | 38 | 2 | 40 | 0 |
| 3 | 14 | 31 | 6 | 37 | 0 |
| 4 | 12 | 40 | 0 | 40 | 0 |
| 12 | 6 | 40 | 0 | 40 | 0 |
| None | 0 | 40 | 0 | 40 | 0 |

The first two chose the design, so they flatter it. The second still misses the aim of 99 in 100; its three losses listed messages that were read the other way round.
Larkspur kept 24 of 27, both before and after. Those tries included one incident at the start of the window, which the measure leaves out. It went all three times: it was a race won by 0.4 ms, and the label named an overload.
