# A whole window on workers

## The problem

At full size, `replay` of 4 minutes [did not finish in 13](where-the-time-goes.md). The client planned for 80 s and fetched 8 GB, and then everything waited for ordering, where a minute of the fleet was one task of 3 to 8 minutes.
The aim is `check` and `replay --logs` of 20 minutes in 8, on 264 cores, with under 1% of the bytes reaching the client.

A large replay has since [done without ordering](a-slice-at-full-size.md).

**Nothing here has run at full size.** The figures marked E are measured constants, multiplied. Unless it says otherwise, the rest are CPU times from a machine at a load of 100 to 600, one run each.

## The arithmetic

A window has 5,400 million events, 216 million messages, 2.9 million parts and 155 GB. Eight minutes are 127,000 core-seconds, and the recorders have been seen to send 790 MB/s.

| Pass | Core-seconds (E) | Bytes from the recorders, before (E) |
|---|---|---|
| Replay | 94,000 | 430 GB: two tasks shared each log chunk, and each image was fetched twice |
| Order | 9,000 | 170 GB, two thirds of them across regions |
| Check | 4,500 | 170 GB, likewise |

So the CPU fits, with little to spare, and the bytes do not: they are 16 minutes. That decided the design more than the long tasks did. Each chunk must be fetched once, which means that the three passes must meet at one worker.
Together the workers' disks hold the window four times over.

## Ordering

| Option | Verdict |
|---|---|
| Leave a slice as one task, and run 20 at once beside the replay | No code. But it fetches 8 GB across regions to one disk, three passes decode it, and a check must wait for it and fetch it again. About 15 minutes (E). |
| Shorter slices | A log can be followed only from its checkpoint, and the overlap is 11 s. |
| Send thinned logs to the slice's task | Untagged reads need their payloads, which are two thirds of the bytes. |
| Send only each read's checksum | One round. But a probe could no longer be found in a read that joins writes, so a recorded peer behind a TCP proxy would be called outside. |
| Divide the sweep by cluster | The shared clock joins every process to every other. It would need rounds of messages for each µs chain. |
| **Leave the logs with holders, and ask them** | Chosen. The same code answers in place and at a holder, so the findings are equal by construction. |

After its survey a log was read in six places. Three needed only its datagrams' writes, which now come with the survey. The rest became four kinds of inquiry, and a slice of the profile takes 4 to 8 rounds.
A holder is one host's logs for one slice, about a second of CPU. It is kept between rounds, and is surveyed again wherever it is missing, so each task is still a pure function.

The answers had first been meant to pass through the recorders' stored results, with the client driving the rounds. They are 16 GB (E), which would have pushed out every verified segment. Tasks that deal tasks made that unnecessary.

`BenchmarkPairingApart` invents 2,400 processes with the profile's mix of messages:

| For each message | Measured | A slice (E) |
|---|---|---|
| Between the holders and the slice's task | 66 B, a ninth of the logs | 0.8 GB |
| That task's serial part, as first written | 7.4 µs | 92 s |

**So one task is still far over 20 s.** It is the sweep, on one core. Twenty run at once, and a replay does not wait for them, but a check does. Three changes followed: the two shared clocks are built at once, their heap is typed, and the first sweep stops at the first raise.
In the profile, the first two took the clocks from 2.8 to 1.0 µs a message, and the third the sweeps from 4.5 to 2.4. That leaves about 45 s (E). The machine was less loaded the second time, so the gains may be smaller.
On four quiet cores, 34 invented seconds then took that task 27 s, so a slice takes about 55 s (E). They sent 37 B a message, since the lists of sockets weigh less in a longer slice.

## The cut

The client's 8 GB were probably not the cut's. That needs two chunks of each host. But before it, every part whose frame had been uploaded was fetched and merged, though a plan keeps none of them; agents that are minutes behind cause many uploads.
This is reasoned from the count of chunks, and was not reproduced. Such a part now only gets its name, and whoever reads it merges it. The parts that a cut falls in are read by a task for each host.

## The check

| Option | Verdict |
|---|---|
| A task for each host, which fetches its senders' logs | A host hears from most others, so each would fetch the fleet. |
| A sum over each pair of processes | It can show that two lists are equal, but not that one stamp is less than another. |
| Join by sender | Each of 9,600 scans would be cut in as many pieces as there are joins. |
| **Scan by host, and join by epoch** | Chosen. A join takes its neighbours' writes too, and asks for any older scan when a message leads there. |

A folder is checked by the same two steps, so the old matcher is gone. It took 8.6 s of CPU for 10.7 million events. Its memory now grows with an epoch's messages, by about 200 bytes each (E), where it had been bounded by slices of time. For a minute of 60 processes it took 310 MB, and 0.7 took 480.
A delivery whose tagged record names no peer is no longer looked for in other logs. No recording that we have has one.

## Who plans

| Option | Verdict |
|---|---|
| The client, from summaries | 6.5 GB, which is 4% of the window |
| Join the epochs' stored plans | The clocks, the gaps and both ends would have to come out as a pull's do, by other code. Not built. |
| **One worker leads, with the client's code** | Chosen. A check and a replay share its plan. |

The exact plan is then a minute or more away, so the inner segments are dealt from the stored plans at once. Those need not equal anything: an outcome is taken by its segment's hash.
That head start used to be cancelled when the cut was known, and was off with `--logs`. It now runs to its end beside the rest.

The leader's own work was timed on invented summaries of 2,400 processes for 4 minutes:

| | CPU, s | MB | For 20 minutes (E) |
|---|---|---|---|
| The plan, kept | | 500 | 2.5 GB |
| Adopting the order, and storing that plan | 10.7, with the invented order | 180 stored | 50 core-seconds |
| Reading it back | 2.4 | 1,070, before its lists were sized exactly | 12 s |
| Excerpts; extracts | 0.6; 1.8 | 70; 147 | 0.35 and 0.7 GB, sent to other workers |

A leader that is dealt twice deals the whole replay twice, and its worker is the likeliest to miss a few heartbeats. So it is awaited for a tenth of the time that it has run, and a second one is cancelled if the first answers again.
A leader's error is returned as a result. Otherwise the dealer would have had 33 workers lead in turn.

## Workers

- **A host's tasks go to one worker,** by rendezvous hashing, and its chunks stay on that disk. Some worker gets 1.4 times its share of hosts (E), so a replay's tasks give way when another would idle.
- **A task is a host's whole epoch,** up to 900,000 events, where 400,000 had split most in two.
- **Slices start a second apart,** and their later rounds have a lane of their own. With all 20 surveyed at once, the busiest worker would hold 13 GB (E), evict the oldest, and survey each again in every round.
- **Segments with missing frames are no longer joined by a sender that they share.** With 1% of them uncached, that made one task of half the fleet (E). One that lacks a few frames gets only those frames' senders.
- **A leading task is told which workers its dealer saw.** It waits 8 s for those to connect, and not at all for one that was silent. Twenty connect to 33 at once, and a late one would have lost its hosts.
- **A silent task is left alone while its worker computes,** for up to 10 minutes, or while it waits for tasks of its own.

## What was run

The production profile at 30 processes for 225 s, with two lost hosts, a lost recorder and cut links, opened with `--partial`: 10.7 million events in five slices, on three workers of two cores.
`check` and `replay --logs` gave the pulled window's reports, and every file of output was equal. The replay's were again when two hosts had lost their caches, and the leader was paused for 8 s.

| Both at once, and cold; the window is 414 MB | |
|---|---|
| Read by `check`'s own process, from sockets and files | 0.4 MB, or 0.1% |
| By `replay --logs`, which includes reading its packed output back | 4.0 MB, or 1.0% |
| Chunks that the three workers kept | 460 MB, so each was fetched about once |
| CPU of the workers' own processes; of the replayed ones, kernel included | 59 s; 158 s |
| The next `check`; the next `replay --logs`, which runs the first epoch's segments again | 2 s; 11 s |

At that rate full size takes 110,000 core-seconds, which is 7 minutes of 264 cores that never wait. **So 8 minutes is possible, and 9 or 10 is likelier** (E).

### On a quiet machine

[The figures of `bench`](../docs/performance.md#on-workers) are three turns each, and every verdict was the pull's.

| Target | Got | Its limit |
|---|---|---|
| 85% of linear | 91 to 109% on 4 cores, 84 to 95% on 8, and 61 to 68% on 16 | 1.8 s of CPU for each of 16 cores, against 3.1 to 3.4. The CPU grew by a third there, and the nodes shared those cores. |
| Under 20% of the CPU is Reprise's | 41 to 47%, on services that compute little | A profile of the workers is flat. Unpacking logs is the largest part, at a sixth. |
| Under 1% of the bytes reach the client | 0.98 to 1.04%, from 6% | Handshakes and keys |
| `pull` at 80% of the link | 21 to 24%, from 19 to 20%, for 75 MB with no workers | 0.6 s, of 2.8 to 2.9. It is round trips; the CPU fell by a third. |
| A folder's replay takes no more memory for twice the time | 2 to 19% more | Its peak is twice 0.7's, which was not looked into. |

### On six machines

The rehearsal had 300 processes for 4 minutes with two lost hosts, 125 million events, and six workers of 8 cores, of which about one each was stolen. It was before slices were started in turn. One run, with `check` first.

| | s | |
|---|---|---|
| `check` | 60 | 8 to plan, 28 to order six slices at once, 5 for late links, 19 to scan and join |
| `replay --logs` | 79 | 2,570 core-seconds, or 20 µs an event. Exact, and equal to the live output. |
| The client's CPU | 11.8 and 4.5 | Most likely the keys that it lent. That is 700 s at full size (E), which needs two cores. |

- **One cluster had 42% of the work and a third of the workers.** Its workers ended at 77 s, and another's at 51. At full size that makes 530 s of 420 (E).
  `replay --any-cluster` let idle workers help. It was off, since payloads then leave their region, was run only in virtual time, and has been deleted.
- **Busy workers were taken for silent** in both histories. The cause is not known. Any bytes on a link now count as an answer, since news can wait behind large results, and a worker with a task for every core has 8 s.

## Wrong guesses

- **That a plan's chunks could be listed at any time.** A task's source is now made when it first lacks a chunk. By then an uploaded part had its merged name, which no recorder has. The tests' source ignored the plan, so only a real recording showed it; it now refuses what the plan does not name.
- **That a process's edges were in order.** Moving them showed that those of a connection which only a probe finds were appended after the rest; see [the bug](bugs/N-edges-of-a-probed-connection-out-of-order.md).

## What is left

- The leader reads every summary, and a check waits for that.
- The sweep is serial, and a seam that is undone doubles it.
- A check's stored results serve only the same window. Its order and a replay's segments serve any.
- Output is sent when the replay has ended: about 2 GB before it is packed (E).

## Tests

Every window that a test builds is also ordered and cut by encoded tasks, with every other holder lost, and must have the same plan (`windowtest.WantSameApart`). So each scenario of pairing tests the holders too.
`TestACheckInTasksGivesThePulledWindowsReport`, `TestSlicesGiveTheOrderOfTheWhole` and `TestWorkersAnswerAsAPulledWindowWhileNodesFail` are seeded. `internal/task/whole_test.go` has the dealer's part, in virtual time.
