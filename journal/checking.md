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
