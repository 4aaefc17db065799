# Checking from outside

**The problem.** Reprise's own tests believe its own stamps, rosters and digests. A false seal is just the case in which those agree with each other and
are wrong. So the checker needs a truth that Reprise had no hand in. [docs/promises.md](../docs/promises.md) has what is checked; this is why.

## What is true?

| Option | For | Against |
|---|---|---|
| Read the stored log, and check it against itself | exact, and cheap | cannot see a process or a tail that was never stored |
| Capture packets | independent | needs root, and says nothing of the order inside a process |
| **Services print their own facts** | independent; one line gives content, order and cause | the services are ours, and simple |

Three details mattered.

- **Time.** The stand-in falsifies wall clocks, but all its nodes share `CLOCK_MONOTONIC`, so facts carry that. A process can be paused between reading the
  clock and writing the line, so a line counts as surely written only by the time in the *next* one.
- **Edges.** The fleet's time is not the true time, so the outer 250 ms of a span cannot be judged, and a dropped tail could hide there. So sealed time is pulled
  in pieces that touch, at random microseconds, and the pieces' lines must join with none lost or doubled. That needs no clock at all.
- **Lives.** A vector clock with an entry for each life would grow with every kill. It keeps only each name's latest life, so it may forget a cause and never invents one.

Faults need no root: a limit on file size is a full disk, and a checkpoint is struck by watching `/proc` for the fork. Faults are dealt from shuffled decks,
and not drawn, so that 30 s sees most of them.

## What it found

The first storm passed: 41 s, all sealed, 29,476 lines and 276,642 causes checked. No kill, and no loss of a recorder's disk, has broken a promise since. The seven bugs were elsewhere.

- **Three were about the fleet's time**, of which the design says that no answer depends on it. A flipped bit in a saved offset, and a sample taken across a ten-second freeze,
  each put one host ahead. A clock steps forward and only creeps back, so neither healed, and its tags made holes in everyone. The second then showed that answers did
  depend on it: a receiver refused the tag, took a checkpoint, and was whole again 40 ms before its next hole, with an effect stamped five seconds before its cause.
  The hole now lasts until the tag's time. So a tag from far ahead costs that process's recording until then, or until it restarts; the other choice was a false story.
- **One was a decision that read well**: a service with no agent runs as stock Go, "an outside peer". But nobody asked for that, and a window without it was called sealed.
  It is now a hole with a name. The price is that no window seals until it is restarted.
- **One needed length.** Output in the wrong order showed once in 24 windows of a 150 s storm, where a pause and a lost image met. Aimed at, it shows every time.
- **One was a number.** Eight images could wait on tmpfs: 140 MB for two services of 10 MB each. With three it is 80 MB, of which 18 are the binary.
- **One was found by a planted bug.** With recorders that ack too soon, `status` failed for another reason: a hole that ended "never". The checker had taken any failure
  of `status` for a recorder out of reach. It no longer does, and a three-line scenario shows the same with nothing planted.

## Wrong guesses

- That a SIGKILL between a write and its record would leave a printed line out of the replay. It was [the other way round](last-write.md), and no storm met it until one was aimed.
- That a dropped tail or an overlooked process would show as a false seal. Sealing caught both first, since others had heard from them. The checker failed only because
  it also demands that harmless faults leave *every* instant sealed. Without that, a Reprise that sealed nothing would pass.
- That three images would do for any epoch. At half a second they outran a healthy collector, checkpoints were put off, and a changed variable had none to differ from.
  Short epochs keep up to eight. A change to memory after a window's last checkpoint is seen only if it shows in an event.
- That latency could be judged here. With a load average above 100, stock builds had a p99 of 25 to 452 ms.

## Before the release

The checker was extended to what had been built since: large heaps, outgrowing, parts, interrupted pulls, searches, state, masks, reruns and pins. It also learned to audit
a fleet on other machines. Its old checks passed at the first try (7ad0956, seed 101). The new ones found six bugs, none of them in sealing or replay.

- **The mask** (seed 1). It fails closed on whatever is not JSON. But 4 kB from the middle of a string of digits *is* JSON.
- **The pull** (seeds 102 to 104). It borrows the old window's packs by hard links. Reprise's own test interrupted it once; only a second try, with the index gone, cut the shared files short.
- **Two in reruns** (seeds 104 and 106), both in windows that begin just after a hole. The first repair made the error go away, and the rerun then woke a process that had lost its
  power, beside its own next life. So did the second lead only to another error. A model cannot be mended across events that nobody knows, and both are now refusals.
- **The dial** (seed 202) showed only on real machines, since the stand-in's cuts let connections open. [Agreeing on tags](agreeing-on-tags.md) has the repair.
- **`history`** (seed 311) was the last, in code that had been called final. It took a step that brought no new segment for the recording's start. The same check had passed dozens of times.

The new checks were wrong too, at first. Each of these failed once, and was changed.

| It expected | But | Now |
|---|---|---|
| The time between `down` and `up` to be sealed | Nothing promises that, and hosts that restart are a hole | All before `down` must be sealed, and just one span refused |
| `why` to follow datagrams between machines | They are documented to count as outside | They carry no vector clock there, and are otherwise audited as before |
| `history` always to answer | It was asked about instants in a hole | A refusal passes only if `windows` shows a gap in that epoch |
| A witness to outgrow its core | It was sent work before it listened, then too little, and then beside a storm | It gets three times the work, and runs alone |
| Deletions within 26 minutes | A pin holds a quarter of an hour on each side, and packs were slow to fill; stopped after 22 | It fills packs after that. The quietest cluster still missed the deadline by 13 s, which was left as it is |

The last try at outgrowing beside a storm is a finding as well. It takes 85% of a core in each of twelve quarter-seconds running, which a machine that is even a little busy may never give.

## The second checker

Before the release, someone else who had written none of the code read the first checker's fixes and corrections, and ran it all again. Its last run had passed 19 tests of 19, on one seed.
**Eight fresh seeds of the same code, five fleets to a machine, failed 10 of 64.** More seeds found more than new checks did, and a crowded machine widened the races.

**The review.** The six fixes were right. The dial's had no test, and `history`'s missed a search that is narrowed to some processes; both are mended. Three corrections had lost strictness.

| Correction | Had lost | Now |
|---|---|---|
| Auditing several windows at once | The slow questions were asked of every sixth window, and not every fourth | Every fourth |
| Datagrams between machines carry no clock | `why` could have called their two ends concurrent | It may not |
| Outgrowing runs alone | It hid that a busy machine defeats it | It runs beside the others, and may stay on its core only while the kernel counts under 85% of one |

The longer wait for deletions hid a real bug, number 21. It was fixed, and the test then passed as it was.

**How the bugs showed.**

- **The false seal** (seed 451) came of a race in the checker. Its reboot missed a service that was born just then, and so deleted the folder under a live one. We could have mended the reboot; but a cleaner of `/dev/shm` does the same, so [Reprise was mended](deleted-folder.md).
- **The paused process** (seeds 513 and 705) showed in a test of lost ones, which pauses its victim first. We put the first failure down to a fix that had not yet landed, and did not look. That cost an hour.
- **The short delay** (seeds 1 and 805) is counted in the fleet's time, which slews. It was reported and not followed up, and came back in the run that was to be the last.
- **The pull** (seed 571) needs a kill within the removal of one folder. It showed once in some thousands of kills.

**The checker's own mistakes.** Each failed, was traced, and was replaced by a check that someone else reviewed.

| It expected | But | Now |
|---|---|---|
| The parts' logs, end to end, to be the whole's (seeds 421, 431, 441) | A lost image ties a late epoch to an early part, and nothing promised that order | Each is in order, and together they are the whole |
| A delayed request to be handled later than it was live (421, 452) | Live, it had queued for 231 ms after its delivery | The delay counts from the delivery |
| All that a client was told to be of its own call (452) | A datagram 13 s late reached another call's socket, which had its port by then | Only such facts, from before the window, are passed over |
| One reading to be a service's healthy size (806) | That saws between 6.4 and 9.4 MB, as it tidies before each checkpoint. In an outage it stayed under 10.2, and a stock one held 10.7 to 13.3 | The median of an epoch's readings, with the same limit |

**A planted bug can go stale.** Once wild clocks had two defences, bug 3 did no harm when put back. Of six other single changes, one was caught in one run of two, and one stopped sealing.
So a plant that gets past may show a second defence, and not a blind checker; only taking both away tells which.

## The incomplete window of a harsh storm

`TestHarshStorm` was once reported to have given a sealed window that lacked something. The report has no seed, log or commit, and does not say what was lacking. **Its cause is still unknown.**

To look for it, 0.1 (f6d61c3) was built again and run under its own checker. All but the first run changed the storm, and compared only lines, calls and the edges of windows. None gave an incomplete window.

| Seed | Faults | Hosts restarted or replaced | Windows |
|---|---|---|---|
| 875474394 | The storm as it was, for 90 s | 5 | 20 |
| 468365312 | Only kills of services, and the faults of agents that pause them or lose data, for 150 s | 14 | 34 |
| 328715019 | A service starts just as its host restarts, and so runs on with its ring deleted | 6 | 6 |
| 12143554 | The same, then its new agent is paused for up to 14 s half of the time, and the service is killed | 12 | 29 |

The last two were aimed at [S5](bugs/S5-deleted-ring.md) and [K4](bugs/K4-late-agent-then-deleted-folder.md). Those two, [D11](bugs/D11-restarted-host-seals-lost-events.md) and [D16](bugs/D16-lost-spool-seals-lost-events.md) all sealed time without its events under faults like this storm's, and are fixed. Nothing shows that the report was any of them.

The third run found a mistake of the checker's. A restart killed only the nodes that it had listed, so a service that started just then ran on. Its host was then a hole, as documented, and the checker said NO HEALING, of 0.1 and of 0.4.0 (seed 506510960) alike. A restart now kills such a service too.

## The check of 0.6

A model made this check, separately from the work on the code, while the release was still changing. The machine had 32 cores and a load of 100 to 650, so the 2 ms was not judged.

**The problem.** The audit knew only sealed windows and absent hosts. It excused every line of an absent host, and only checked that other time was refused. A partial window can lie in a new way, by listing too little.

| Option | For | Against |
|---|---|---|
| Excuse a process if any gap names it | Simple | A gap of 1 ms would excuse a minute |
| Compare gaps with the true time alone | Independent | Blind for 250 ms on each side of a gap |
| **Do that, and demand a gap between the stamps of any two stored lines that were not neighbours** | The second test needs no margin | A gap that is up to 250 ms too short still passes |

A gap names a process's life by an id that witnesses do not know. So a gap of one life excuses another life of that name at the same time.

### The runs

Each had a fresh seed and was run once. *Lines* are those that replays printed, and *at messages* those of them at that level. Windows overlap, so some lines count twice.

| Test | Commit | Seed | Windows | Partial | Lines | At messages | Calls | Causal pairs | Result |
|---|---|---|---|---|---|---|---|---|---|
| `TestStormAtTheMessagesLevel` | 7c57787 | 535149438 | 11 | 8 | 33,046 | 7,368 | 3,270 | 208,934 | Passed |
| `TestHarshStormAtEveryLevel`, `-long 30s` | 7c57787 | 399461597 | 26 | 17 | 40,182 | 84 | 3,206 | 340,163 | Passed |
| `TestLostHost` | 8120de8 | 173714922 | 10 | 4 | 20,609 | 0 | 1,177 | 172,465 | Passed |
| `TestLostAgent` | 8120de8 | 173714922 | 12 | 6 | 21,771 | 0 | 1,751 | 186,881 | Passed |
| `TestLostCluster` | 8120de8 | 173714922 | 11 | 3 | 25,879 | 0 | 1,549 | 204,015 | Passed |
| `TestKilledAsItPrintsAtTheMessagesLevel` | f7f49b5 | 170820365 | 24 | 21 | 52,788 | 47,620 | 4,434 | 349,529 | Passed |
| `TestHarshStorm` | 2f53357 | 158765222 | 10 | 5 | 33,558 | 0 | 3,099 | 260,936 | Passed |
| `TestInjectedFaultsReproduce` | 2f53357 | 507263406 | 5 | 0 | 16,111 | 0 | 1,275 | 127,706 | Passed |

`TestNoVerdictIsFalse` passed at 8459898, with seed 811946998. Of its 32 verdicts, 14 were true and 18 inconclusive.

These runs failed, or did not end.

| Test | Commit | Seed | What happened |
|---|---|---|---|
| `TestHarshStorm`, with the audit of 0.5 | 01dafbe | 2758128750 | It never sealed again after a host was replaced. `TestStorm`, `TestLostAgent` and `TestLostCluster` passed with that seed. |
| `TestLostHost`, likewise | 01dafbe | 2758128750 | All four hosts were fenced before the fault, so the first partial span was not the one that the test wanted. Starvation is the likely cause. The test is unchanged, and can fail so again. |
| `TestHarshStormAtEveryLevel` | 01dafbe | 489971296 | It never sealed again, for the same reason, and one run-up had an inversion. It was stopped during its audits, as was a storm at the messages level that had no complaint. |
| `TestKilledAsItPrintsAtTheMessagesLevel` | 2d45ee2 | 624369104 | A replay printed a line that was never printed live. It was stopped during its audits. |
| `TestHarshStorm` | 8120de8 | 173714922 | It was stopped during a `history` that had widened for minutes, with no complaint so far. |
| `TestInjectedFaultsAtTheMessagesLevel` | 2f53357 | 1024541832 | The live effects were as demanded. The next sealed epoch took 63.8 s, which is at the limit. It was stopped during its audits, with no complaint so far. |

One build had both new planted bugs, at 2f53357 with seed 104564799. The storm at the messages level said PASSED OFF for one and FALSE SEAL for the other. The older planted bugs were not run.

### What it found

1. **A line that was never printed was shown as real,** if its process was killed at the messages level between the record and the write. [It is fixed](bugs/N-unmade-line-on-all-cores.md). In the later run, six such lines were all marked.
2. **Eight verdicts were false.** They were `absent` and confirmed, where the truth was `caused`. See below.
3. **A host that lost its memory and its disk kept all later time partial,** until `hosts remove`. An agent now ends a dead incarnation of the same kernel by itself. After a real restart with no data folder, an operator is still needed.
4. **A run-up held an effect 18 ms before its cause.** The cause passed through a third process just before its checkpoint, and then through a proxy. A client with measured clocks, 0d6c48b, ordered the same recording rightly.

`TestNoVerdictIsFalse` did not find the false verdicts. A witness's request holds its vector clock, so a late request is never one that was recorded, and every outside answer is then a guess.
A plainer program did, which is not in the repository. It wrote to a real Redis, PostgreSQL or HTTP store, and read 250 ms later. The write was then delayed by 800 ms, in 18 ways. Ten were rightly inconclusive at 8459898. These were false:

- one store at two addresses, for Redis and for HTTP;
- a self-join, a partition of a table, and two spellings of one timestamp or of one UUID;
- a store that writes a file which the service reads, and one that calls the service back.

At 11032bf all eight were inconclusive, on the same recording. [The known issue](bugs/N-rerun-trusts-a-view.md) says what is left.

### The checker's own mistakes

- It demanded `state` at a run-up's event at the messages level, in a sealed window. That is rightly refused.
- It asked for the history of a request that was wholly missing, with no bound, and the search widened towards ten minutes. It now passes `--within` there.
- After a first complaint, it deleted the windows of later ones.

### Not checked, and next

The scenarios across machines, far clocks, outgrowing, retention, keys and divergence were not run. Nor were `peers`, address translation, or a fall to the messages level under real overload; the tests gave orders for it.
No storm of this check ran after 2f53357. The storms were 30 s long, and all their hosts read one clock, so measured clocks were not tested. Next, run `TestKnownFault...` with partial windows and proxies, and move the plainer program into `TestNoVerdictIsFalse`.

## Caches, offload, traces and scratch copies

A model that wrote none of that code checked it through the command line, from cd9540a2 to cebf42ce. All nodes ran on eight cores of one machine, whose load was 90 to 520, so no time was judged.

**The problem.** A witness makes each call from its handler, and prints a line for each message. So it cannot mislead a trace, and a search that saw only output would find all its processes.
Two more programs were written, with scripts to drive them. They are not in the repository, so these checks do not repeat by themselves.

- **A depot** forwards a job along a route. Each hop hands it over in one of 16 ways, such as pools, timers, tokens and lists. It sends it by HTTP, HTTP/2 over TLS, gzip or raw TCP, or in two writes that split its id. Half of the hops print nothing.
  Six ran on four hosts in one cluster, with `offload` and `search_when_busy` on. The truth is the routes, the client's answers and the live lines.
- **A bank** runs the statements in each request against PostgreSQL, through lib/pq, and Redis. Each of ten races ran live twice, with and without a delay of 1.5 s. The second run is the truth for a rerun of the first.
  The truth was `cured` in all ten, so a false `cured` could not have shown.

| Check | Size | Result |
|---|---|---|
| Cold histories, with one host at the messages level for 12 s of 30 | 50 | All whole |
| The same six histories: undisturbed, with an agent paused, with caches bit-flipped or truncated, after all agents were killed, and with caches deleted | 30 | The same events each time. The caches then filled again, and seven new histories were whole. |
| An id only in gzip, in base64, in JSON escapes, at the end of 5 to 6 MB, in two writes 4 s apart, or every 4 s for 28 s. Each was sought from two times. | 16 | All that `find` has in the whole window. Neither found an id in a gzip body that took 4 s to arrive, and `history` named that body as unsearched. |
| An agent froze, and its service ran 4 s longer. Then one reader's agent was killed, one was paused, the third's cache was damaged, and a recorder was killed. | 465 calls, 30 histories | Only the lost host was missing. The five other processes replayed to their live lines. A plain `pull` was refused. |
| Handlers that compute, while agents and recorders were killed and paused, and then all frozen for 10 s | 746 calls, 24 histories | No call failed or was wrong. All was sealed and exact. Threads beside the main one had about a quarter of each service's user time. |
| The agents' and recorders' data folders were searched for ids and padding | 7 folders | Nothing. The rings on tmpfs hold them in the clear. |
| `check`, `replay`, `find`, `events`, `history` and `export` on one lazy window or its copy | | Each fetched, refused, or listed what it lacked |
| Traces | 160 | 26 were wrong with no mark. On the same recordings at cebf42ce none was: 126 were whole, and 34 lacked a hop and had a caveat. |
| Verdicts with `--scratch` | 10 | Two were false. At cebf42ce seven were true and three inconclusive. |
| Verdicts without it | 10 | Three were false. At cebf42ce one was, and nine were inconclusive. |
| `explain --scratch`, `--drop` and `--fail` | One each | The two true causes, a timeout, and a call that failed at once |

### What it found

| Finding | State |
|---|---|
| After a host was lost, `pull` gave a window that `check` called damaged. It lacked payloads that had been uploaded. | Fixed |
| With workers that start on demand, a trace had other requests' calls, and theirs lacked them. | Fixed |
| A ticker that had drained a channel went on working for its last job, in that job's trace. | Fixed |
| A goroutine with no known request took a connection from a channel, and its call went to the connection's last user. | Fixed. [Other uses of channels can still mislead](bugs/N-trace-and-shared-memory.md). |
| A Redis key got its expiry before the window. A late read still hit, and `persists` was confirmed. | Fixed for reads. [Some is left](bugs/N-scratch-misses-an-unseen-change.md). |
| So it was for a view over `now()`, with no scratch copy. | [Open](bugs/N-rerun-trusts-a-view.md) |
| `history` found nothing in a lazy window with `--offline`, and exited 0. | Fixed |
| The command that `explain` printed lacked `--scratch`, and so was inconclusive. | Fixed |

The fixes of traces were checked only on the recordings that showed the bugs.

**A wrong guess.** The search on hosts seemed the likeliest to lose an event, and lost none in 157 histories. The false stories all came from rules that infer: whose job a value is, and what a store would have said.

### The storms

Each ran once, with the short storm of the usual run. *Searches* means `search_when_busy: true`.

| Commit | Seed | Settings | Tests | Windows | Lines | Result |
|---|---|---|---|---|---|---|
| cd9540a2 | 9101 | Offload, searches | `TestLostHost` | | | Failed with the damaged window, and was stopped |
| 314fe8f8, with its fix | 9101 | Offload, searches | `TestLostHost`, `TestLostAgent`, `TestStorm`, `TestHarshStorm`, `TestStormAtTheMessagesLevel` | 44 | 113,135 | Passed |
| fa419728 | 9202 | Searches | `TestLostHost`, `TestLostCluster`, `TestHarshStorm`, `TestInjectedFaultsReproduce`, `TestQuestions` | 31 | 66,422 | Passed |
| cebf42ce | 9303 | Defaults | `TestLostHost`, `TestStorm`, `TestHarshStorm` | 29 | 72,173 | Passed |

### Not checked, and next

These were not tried: a fall to the messages level under real overload, a data race under offload, a full cache, pins, the rights to search, and the production profile. Nor were faults on traffic with no tags, `peers`, `rerun --binary`, or traces through gRPC and proxies.
Next, give the witnesses the depot's handovers and quiet hops, and audit a sample of traces in every storm. Give the bank races whose truth is `persists`.

## Groups, mappings, library-only builds and scoped reruns

A model that wrote none of that code checked it through the command line. All nodes ran on one machine of 32 cores, with a load of about 200 at the start, so no time was judged.

**The problem.** Witnesses map no file and have no C code. So three more programs were used, with scripts. They are not in the repository, and do not repeat by themselves.

- **Probes** ran as a stock build and under `record`, and their output and exit codes were compared. 23 use mappings: as buffers of system calls, with locks, advice, aliases, `mremap`, blocked signals, 40,000 views and no free descriptor.
  About 20 ran in a library-only build, with C threads that call Go, `fork`, C's signal handlers, `setuid`, and descriptors that C code closes or replaces.
- **A relay** passes a job along three of five processes. Each computes, prints two lines, and may store the job in a mapped file. The truth is the client's answers, the live lines and those files. It also books seats, by a read, a pause and a write.
- **A gRPC pair** prints the times of each call, tap, handler and answer.

| Check | Commits | Size | Result |
|---|---|---|---|
| Probes of mappings | 27554922, 77ab6aec | 23 | All as stock. At the later commit all replayed to their live output: 14 exactly, and 9 with a listed fallback. One probe had by then lost its `futex` and its `vmsplice`, which is refused as a hole. |
| A group was added under load while a recorder and every agent were killed. One of its disks was emptied. It was paused, killed and drained. | 27554922, 813470e4 | 2,698 calls, 15,762 lines, 23 histories | All time was sealed and whole. A config that lacked the group was refused all time after the move, also once the group was gone. |
| Two groups, small logs, nginx, two library-only processes and two mapped files. Agents and recorders were killed and all frozen; services were killed and paused; two agents' disks were emptied. | 27554922, 77ab6aec, 813470e4 | 12,971 calls, 73,967 lines, 78 histories | No line or confirmed store was lost, and every history was whole. Calls failed only while a service was being restarted. Offload was measured, and seen, only in the last run. |
| A delay of 700 ms on two of three gRPC methods, in an exact and a library-only server | 27554922 | 231 calls | Taps and handlers were 700 to 721 ms late. The third method took at most 27 ms. |
| 16 delays and advances of four races whose outcomes follow from their pauses, with all traffic, by default and scoped | 27554922 | 44 verdicts | 31 true, 13 inconclusive, none false. Only two of the true ones were scoped. |
| `explain` on three of those races | 27554922 | | Two true causes, and none for a race of three, which no one delay cures |
| Default reports of those, with marked secrets in paths, queries, headers, bodies and lines | 27554922 | 3 | No secret. With `--raw`, one report had 12. |
| `alerts`, and the landing box's request | 27554922; 77ab6aec | 3 each | As documented |

### What it found

| Finding | State |
|---|---|
| A library-only service died if its C code first closed every inherited descriptor. | Fixed at 813470e4: it runs on, in a hole. |
| C code and its children saw `REPRISE_HOST`. | Fixed at 813470e4 |
| A request that a scoped rerun held back made a needless guess, so two plain verdicts were inconclusive. | Fixed: the same recording gives `cured` and `caused` at 813470e4. |
| If C code puts a file at the descriptor of a connection to an outside peer, with `dup2`, Go's next write fails with `ENOTSOCK`. It came with the quick path. | Open at 7d333847 |
| Two lines were in both of two windows that meet, the second of them partial. | [Fixed](bugs/N-two-windows-disagree-on-a-cut.md). On the same recording, a client of 77ab6aec doubles them and one of 7d333847 does not. |

**A wrong guess.** Mappings seemed the likeliest to harm a service, and no probe of them differed from stock Go. Both harms came from descriptors that C code changes unseen.

**The checker's own mistake.** The relay's first run with nginx took a 502 for an answer, and so complained of such calls and of one history. That run's answers were not judged again.

### The storms

Each ran once, with two groups in every cluster and `search_when_busy`. Only one of the four hosts shipped to a second group.

| Commit | Seed | Tests | Result |
|---|---|---|---|
| 27554922, with small logs | 9404 | `TestStorm`, `TestHarshStorm`, `TestStormAtTheMessagesLevel` | Passed, with 28 windows and 78,782 lines |
| 77ab6aec | 9505 | `TestLostHost`, `TestInjectedFaultsReproduce`, `TestStormAtTheMessagesLevel` | Passed, with 19 windows and 42,847 lines |
| 77ab6aec | 9505 | `TestHarshStorm` | Failed, with the two doubled lines |
| 7d333847, with that fix | 9505 | `TestStorm`, `TestHarshStorm` | Passed, with 20 windows and 61,262 lines |

### Not checked, and next

These were not tried: Kubernetes, arm64, other Go releases, Kafka, NAT, a data race under offload, the archive with groups, and the incremental sealing of a large fleet.
Nor were scoped reruns through stores or proxies, `rerun --binary`, reports of gRPC or SQL, or the page in a browser. Next, move the probes of descriptors into `test/conformance`, and make one witness library-only.

## The production profile, NAT, shedding and other builds

A model that wrote none of Reprise checked it through the command line, on one machine of 32 cores. Its load was up to 600, so no time was judged. The last commit that was run is cf582b0c.

### The production profile

`bench production` dealt its usual faults, and compared answers with the services' logs. None was wrong.

| Commit, seed | Processes, time | Sampled requests with a whole history | Also |
|---|---|---|---|
| f1dbddb4, 8102 | 24, 120 s | 100% of 857 | 13 histories, and an inconclusive rerun. It was stopped during `explain`. |
| 0b681415, 8117 | 18, 100 s | 98.2% of 501 | With a client of 20a5ddb9: 12 histories; of five delays, one was `cured` and four inconclusive. One `explain` found no cause and ruled none out; the other was stopped. |
| cf582b0c, 8130 | 18, 100 s | Not compared | 8 histories. A delay that cannot cure gave `persists`, and was inconclusive when scoped. |
| cf582b0c, 8138 | 18, 100 s | 98.8% of 504 | 3 histories |

Two runs so missed the target of 99%. In 8117 and 8130, `rerun --binary` with `--scratch` said `persists` of a build with the bug and `cured` of the fixed one.
Their default exports held no shipment's id or Redis key in the clear, and their reports no order's id.

A fifth run (94517815, seed 8125) had everything on one shared core, recorders too. Stock Go left 30% of requests unanswered. The recorded fleet shed its recording within seconds, and still left 82%.
The holes were listed, and two histories in them exited 3. Its replays were not compared with the logs.

### The witnesses

| Test | Commits and seeds | Result |
|---|---|---|
| `TestStorm` | f1dbddb4, 8101; cf582b0c, 8136 | Passed: 57,823 lines |
| `TestStormAtTheMessagesLevel` | 0b681415, 8113; cf582b0c, 8132 | Passed: 59,857 lines |
| `TestHarshStormAtEveryLevel` | 0b681415, 8114 (multipath); 8c76c005, 8124; cf582b0c, 8133 | Passed: 110,965 lines |
| `TestKnownFaultStormThroughNAT` | 15677955, 8112; 0b681415, 8116 (multipath, small logs); cf582b0c, 8131 (multipath) | Passed: 54,506 lines, 43 histories |
| `TestASealedWindowMeetsAPartialOne` | 0b681415, 8115 | Passed: 12 cuts |
| `TestNoVerdictOnABuildIsFalse` | 15677955, 8111 | Passed: 18 true, and 12 inconclusive for builds that hang or exit |
| `TestNoVerdictIsFalse` | 8110; cf582b0c, 8134 | Failed twice, as below. Then 18 were true, 46 inconclusive and none false. |
| `TestADataRaceSpoilsNoOtherProcess` | 8105; c9269aee, 8118; cf582b0c, 8135 | Failed, and passed after the fix |
| `TestSheddingRecording` | 8108, 8119; 20a5ddb9, 8121; 8c76c005, 8122 | Failed twice. That version is now a known issue's test. It passes with `REPRISE_PAUSE_MS`. |
| `TestLostAgent`, `TestLostCluster`, with `-long` | 20a5ddb9, 8121 | **Failed:** a rerun was refused. All else was right. |
| `TestOutgrowingACore` | f1dbddb4, 8107 (stopped); 8c76c005, 8123 | **Failed:** in one round of each, the witness stayed on one core for a minute. It was probably starved, and such a process stays. In 8123, its 134,440 lines and ten histories across the messages level were right. |
| Eighteen other scenarios, of keys, the audit log, divergence and lost nodes | 20a5ddb9, 8120 and 8121 | Passed |

Three small programs were also compared with stock Go: bulk transfers over multipath TCP, descriptors that C code replaces, and tight loops.
They behaved alike, but that the stock build's first dial, which raced the listener's start, fell back to plain TCP. The two without C code replayed exactly.

### What it found

| Finding | State |
|---|---|
| One process's data race under offload stopped the replay of all the others. | Fixed. A window that needs the racer as a sender still exits 4. |
| A scoped rerun failed if its run-up had a datagram from a process that was left out. | Fixed |
| An agent that restarted while recording was shed stayed so 105 s longer than its peers. | Fixed |
| Four services with no agent made every agent of the machine list 270 locks ten times a second. Starved agents then sealed almost nothing for three minutes. | Changed in 5a392e72, and not staged again |
| A service that forks returns late from shedding. | [Open](bugs/N-garbage-delays-the-return-from-shedding.md) |
| After one process's long epoch, a rerun takes the epochs that were not pulled for a hole. | Open |
| `history` listed one of the six messages of a request that took 14 s and crossed a checkpoint. It said that the reply was missing. A pulled window has all six. | Open |
| Once C code has put a file at a connection's descriptor, Go's write to it is listed as a send. | Open |
| Once, in a harsh storm, `history` exited 3 and would not widen, since the window that it had just written "may be the only copy". | Open; not investigated |

### The checker's own mistakes

- The first storm through NAT did not name the translated addresses, so its time was in hundreds of spans. Naming them afterwards sealed it all, which checked P99.
- The first test of `--binary` shared its window with races at inexact stores, so every verdict was inconclusive.
- `TestNoVerdictIsFalse` ran its races in a map's order, and no verdict can be `absent` if an inexact store's races follow. The exact store now comes last.
- Handlers that only compute do not make a host shed recording, since recording then takes too little of its cores.

### Not checked

Kubernetes, the archive, retention, upgrades, arm64, a browser, and more than one real machine. Nor was a congested link, so the bound on repeated tags met only random loss.
The list of promises no longer counts a check of an earlier release, so more of them are "not checked".

## Upgrades, the archive and retention

A model that wrote none of Reprise checked d7faa3b2 through the command line, on one machine. Each host had its own network namespace, and the bucket was a mock of S3.
A relay passes each job along three processes, over HTTP and TCP, and each adds a random token. The truth is the client's answers and the live lines. The relay and its scripts are not in the repository.
The load was light, at 12 to 20 jobs a second. Windows overlap, so a count of lines counts some twice.

| Check | Size | Result |
|---|---|---|
| A fleet of 0.5, with two clusters and an archive, was upgraded in the order of the release notes. Nodes were killed, paused and cut off between the steps. | Seed 7101: 26 faults, 2,651 calls, 13 histories | All time was sealed, and replayed to its live lines and answers. A window and a pin of 0.5 still worked. 78 calls failed; services were killed and restarted too. |
| One cluster's recorders were destroyed, and then started empty. Then all recorders were stopped. | 3 pulls of 17,944 lines, 6 histories | The archive gave all of it. With no archive in the config, that time was `lost`, and `pull` would not replace a window of it. |
| A third of each of five kinds of object in the archive had a bit flipped, or was deleted. | 10 pulls | Eight were refused. The two with damaged marks were whole. |
| `keep_for: 2m` and a pin, for an hour. A host joined and left, and a recorder was added and another retired. | Seed 7202: 247 faults, of which 21 emptied a recorder; 98 windows, 534,849 lines, 67 histories | None was wrong, and the pin always replayed whole. Time first expired after 31 to 34 minutes, and recorders then stayed near 90 MB. |
| A delay of 8 s, with every agent and recorder killed; a faulty file; a host that forbids faults; an agent's folders deleted after SIGTERM | One each | As promised |

### What it found

| Finding | State |
|---|---|
| Freeze the bucket for 15 s, destroy one cluster's recorders, thaw the bucket, and start them empty. `windows` goes on calling the uncopied time sealed, and `status` shows the archive past it with no gap. `pull` refuses it as open, and offers the same time as the nearest that is sealed. Both of two runs did so. | Open. By reading: `noteLosses` trusts the archive's latest mark, which the rebuilt cluster moves on. |
| `history` in the middle of a pin of 20 s exits 1 once the time around it has expired, even with `--within 9s`. | Open |
| In a mixed fleet, handlers that 0.5 built see the header `Reprise-Tag`. No rebuilt one did. | It ends with the upgrade. |
| `peers` listed a recorded host as outside, from a time when 0.5's agents ran and hosts were being cut off. No window called its messages outside. | Not investigated |

**A wrong guess.** The mixed fleet seemed the likeliest to lose data, and it lost none. Both open findings are at the edge of what is kept.

## Stored plans, whole windows on workers, kept incidents and the server

A model that wrote none of the product read each of these as it came, and then tried to break it through the command line. The truth was the printed lines, a pulled window, or the same delay made live.
The machine had a load of 70 to 1,000 on 32 cores, so nothing here is about speed. No fleet had over 20 processes, and no window over 150 s. The scripts are not in the repository.

### What it found

| Where | Find | Outcome |
|---|---|---|
| A request to a cache that a delay makes early | **A false confirmed `persists`, and `absent`.** A request that lacked the story's text was taken for a bystander's, and held to its recorded time. It was the story's own, and live it won the key. | Fixed: `inconclusive` |
| A proxy's recorded outage | **A false confirmed `persists`.** The delay cured the crash behind nginx, and the rerun repeated the 502s all the same. | Fixed: `inconclusive` |
| `test` | **Exit 0 with the race still there,** for a build whose routes redirect, whose log is JSON, whose log is buffered, or whose first request is 400 ms slower. | Fixed |
| | The same for a slower request, where the rivals do not overlap at the door since a queue or a poller does their work. | [Fixed later.](bugs/N-test-misses-slow-rivals.md) Only requests that overlapped were realigned. |
| `check` of an opened window | Exit 1, "no cluster of the config names" a chunk, if a host had uploaded frames after another's loss. | Fixed |
| `state` on an opened window | Its event can lack the `order_uncertain` that a pulled window gives. | Reported, and not checked again |
| The chart | A liveness probe with a timeout of 1 s restarted a starved agent. | Changed, and not checked again |
| `monitor` | **With offload on by default, it showed none of its metrics of the seal.** Its sampler replaced them on the page. Two of the older cases found it, and CI's monitor has no key, so it could not. | Fixed |

Both false verdicts came of rules that had been added that day to win verdicts on the production profile. Each was found by reading the rule, asking what it presumes, and building the smallest system in which that is untrue. Neither showed in the 73 systems that earlier rounds had written.

### What held

| Invariant | What was tried |
|---|---|
| What `windows` calls sealed stays so, and `open` and `pull` fetch it | Five runs with hosts lost, removed, rebooted, rolled back, damaged and returning. One stopped at the find in `check`. In the others, 162 spans were opened and pulled as soon as they were sealed, and about 360,000 lines compared. |
| `check` and `replay` on workers answer as a pulled window | The same runs, with workers killed during half of the questions. One window of 145 s with a pause, a cut and a kill at its seams, against a build that orders it in one process. Damaged stored results, and damaged and deleted caches. |
| A history in tasks lists what `find` does | 35 stories of Larkspur and of a mesh, with workers killed or frozen, an agent frozen, and caches damaged or gone. Each was followed by `state`, `why` and `trace`. Twenty more were told around lost and removed hosts. |
| A store's other client cannot make a confirmed verdict false | 25 ways to reach the story's row in PostgreSQL without naming it, such as triggers, rules, views, cascades, inheritance, other unique keys and locks. They were asked of workers in random order: 20 right, 5 inconclusive. |
| A rerun that ends before a gap | Two systems in which the delay puts the symptom off until after it. Both were inconclusive. |
| The systems that hide something from the recording | All 73: one false verdict, [the open bug](bugs/N-backup-lacks-settings-and-idle-clients.md), where there had been three |
| Eleven ordinary systems, against the same delays made live | 84 right, 19 inconclusive and none false. An earlier recording had 95 and 8. Nine of the 19 blame one slow answer of Redis, as a build from before this work does on the three of them that it was given. |
| Offload by default | A storm of 29 faults with handlers that compute. All time was sealed, and 16,359 lines replayed. |
| The quick path | 9,464 odd streams and 5,286 calls while levels changed, and 4,010 answers around kills |
| Masking and rights | A secret in paths, verbs, headers, bodies and SQL. Six sets of rights asked about 570 questions by the API and MCP, before and after a crash of the server. Nothing leaked, and 17 forbidden questions were refused both ways. |

**A verdict for the story alone can be wrong, as it says.** When a process of another service rewrote the story's key in Redis after the change, eight of eight were `cured` and not confirmed, and live the symptom persisted. Only replicas of the story's own services give their statements. Where all the traffic does not fit, that verdict is all that there is.

### The older cases

All 235 were run on `e656d814`, and 217 passed. Eight of the rest passed when run again: four had been set up wrongly, two had run on the starved machine, and two had found the bug in `monitor`, and passed on its fix.
The other ten, H1, H2, H4, H9, H12, H20, H21, V1, Z1 and Z3, find a harmless change `inconclusive`, as they did before. Z2 now passes.

### Not checked

Sign-in, the page and the chart's server; the archive and expired time with stored plans; MongoDB and MySQL; a verdict on a service that computes. On the starved machine the hosts' scans timed out, and one history then replayed ten minutes of the fleet and took over 150 s.
