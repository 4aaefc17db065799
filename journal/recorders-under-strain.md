# Recorders under strain

## The problem

In [the second run at full size](where-the-time-goes.md#the-second-run), judging the time around a cut link filled the cores and the memory of the nine main recorders.
They missed manifests and fenced hosts that were alive, other hosts uploaded their caches, and `status` took 452 s.
Making a judgement cheaper is one answer. This page is the other: a recorder must stay safe whatever a judgement costs.

The recorders were not profiled during that run. So the loops below were found by reading the code, and each was then staged in virtual time. Which of them mattered most is not known.

## The loops

| Loop | What breaks it | On the old code, its test showed |
|---|---|---|
| A recorder took over the sealing of the present after 15 s with no digest, the next after 30 s, and so on. One slow turn so set all nine to the same work. | The sealer repeats its last digest every 5 s during a turn. Only one that is gone is replaced. | `TestOneRecorderSealsThePresentHoweverSlowlyAndNotAMainOne`: a main recorder judged. |
| A call to seal some time was cut off after 40 s. The judgement went on, and the client asked the next recorder. | That call has ten minutes. Each epoch goes to the recorder that would plan it, and to another only if that one fails or does not even tell the time. | `TestStatusAndWindowsOfALargeFleetJudgeNothing`: the client and a main recorder read summaries. |
| A host that was 10 s late was suspected by three recorders, and each judged the whole fleet three times. Every write of every late host then looked lost, so its readers uploaded up to 130 s of frames. That made them late. | No time is checked that an agent which still reports has yet to ship, for up to 5 minutes. In a large fleet one judge makes the check for all three. | `TestUploadsAreCheckedOnceAndNotWhileAnAgentIsMerelyLate`: the late host's time was judged. |
| A publisher took its own backlog, or that of a group's receipts, for a host's silence. Every reader of a fenced host keeps its payloads. | It first asks the host's group for later summaries. It blames nobody in a turn in which its own group took over 4 s. | `TestAHostIsNotFencedWhileItsSummariesWaitToBeRead`: a host that shipped every second was fenced. |
| A call for the time was given up after 2 s. A recorder that was slower than that gave its hosts no exchanges at all, and cuts with no exchanges are the dearest to close. | After such a call, one more may take 20 s. It is logged as an exchange, and not used for the time. | `TestARecorderThatAnswersSlowlyStillGivesExchanges`: none in a minute. |
| With no fresh digest, `status` judged up to 32 minutes itself, and asked the recorders to do so too. | From 50 hosts on, `status` and `windows` judge no recent time, and show what seals, plans and manifests say. With fewer, they do so after 30 s. | `TestStatusAndWindowsOfASmallFleetHaveADeadline`: the two took 513 s, with listings of 19 s. |

An agent's exchanges have their own goroutines and connections, and do not wait behind shipping. The timeout is the only cause that was found for hosts with none, and it fits hosts of the main groups alone. That it was the cause is not proved.

Two smaller faults showed on the way:

- A note of seals repeated only those that its writer had read before judging, and readers take the last eight notes. Of 16 seals that were found at once, the first were forgotten. A slow writer now reads them again first.
- The sealer judged each second once, 6 s after it. With one host that was always 12 s late it sealed nothing. It now judges again what hosts ship up to 20 s later than that.

## Bounding a judgement

One listing ran 16 slices for each of 15 groups, and each parsed on a goroutine of its own. Go has no priorities, and gives each 10 ms. So on two cores a call could wait about a second at each step (computed, not measured).
Sealing, planning, a client's request and an upload check could also all run at once, each with gigabytes, and the heap could grow to twice their sum.

| Option | Outcome |
|---|---|
| Judge in a child process | The kernel would schedule it, and could kill it alone. Not built: each recorder would need a second set of connections and a second reader of the config, and virtual time could not test it. |
| Judge on workers | They are optional, and a seal needs a recorder's signature. |
| Cancel a request for seals when its caller has gone | A judgement that outlasts every caller would never be stored. So it stands, and a second request for that time finds the seals. An upload check is cancelled, since its caller asks again. |
| **A budget in the recorder, and only the other groups judge** | Chosen. |

A recorder makes one large judgement at a time, for 5 minutes at most. It lists about 32 slices at once, and parses and judges on all cores but one. Its heap's soft limit is three quarters of the memory that was free at its start, and it gives a judgement up at seven eighths of that.
Where there are other groups, the main ones judge nothing. The first of the others seals the present, and the rest take an epoch each, in an order that goes through all the groups before it returns to one.

**What it costs.** A plan has one core of two. Recent time that no recorder has judged is shown as open, even if it is partial or broken; `windows --judge` finds out.
At first `windows` judged nothing at all, and a storm showed 12 broken seconds around a reboot as open for good, since no plan of their epoch was stored. So it spends up to 30 s on what the recorders have left for four epochs.
A real loss waits for its uploads while any other agent is late.
The limit on memory stops a listing, and not `seal.Judge` itself. A recorder that is too small for an epoch stores no plan, and says so in its log.

## Measured

Both runs had real recorders in two groups for each of three clusters, on one machine of 32 cores whose load average was over 200. Each is one run, and neither has a run of the old code beside it.

| Fleet | Result |
|---|---|
| `bench status`, 240 synthetic hosts | A main recorder took 6% of a core, another 5%, and the sealer 19%. None held over 200 MB after a minute. `status` took 0.2 to 1.9 s, and `windows` 0.2 s. |
| `bench production`, 60 hosts, three minutes of its faults | Hosts were up to 16 s late. None was fenced, and no upload was asked for. `status` took 1.0 to 2.9 s, also during a cut. The main recorders took 11 to 13 s of CPU each, and the others 7 to 11. |

A main recorder's profile had nothing that grows with the square of the hosts: 60% was answering calls, and 11% publishing. Why the recorders' machines were half busy at full size is not known. `SIGUSR1` now has any node write its profiles.

Does a judgement at full size fit its budget? These are of invented summaries of 480 hosts, with a cut link, a lost host and 48 mute ones. The CPU includes the recorders that served them, and each is one run.

| Judgement | CPU | Most live heap, of the 5 GB that a machine of 8 GB allows |
|---|---|---|
| Planning an epoch | 50 s | 1.5 GB |
| Sealing 54 s | 29 s | 0.9 GB |
| Checking 120 s for uploads | 107 s | 1.4 GB |

`TestALostHostCostsOnlyThoseThatNeedIt` and `TestAGroupOfRecordersIsAddedUnderLoad` also passed on a build that took every fleet for a large one. No test in the suite has real processes on 50 hosts.

## The disks

The recorders held about 9 GB after 11 minutes, and the fullest 14. The profile's 160 hosts of a cluster hash into five groups of 25 to 39, which explains 11 GB. The rest was probably uploads, and payloads kept from fenced hosts.
Manifests and etcd are not the cause: with 240 hosts, a main recorder held no more than another.
