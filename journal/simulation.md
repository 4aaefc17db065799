# Simulating the recording side

Real fleets under real faults try a few dozen interleavings a minute, and cannot try one again. The bugs that matter here need two or
three faults in the right order, so we wanted thousands of runs, each of which can be had again from its seed.

## What runs

| Option | Verdict |
|---|---|
| A model of the protocol | `internal/seal` has one, and it had passed thousands of seeds. It cannot show what the real collector says, and every bug below lay there or between two packages. |
| Rewrite the nodes as state machines without I/O | The surest way to determinism, and a rewrite of all of them. Not tried. |
| **The real nodes in a `testing/synctest` bubble** | `agent.Run`, `recorder.Run`, `publisher.Run` and `Catalog.Pull` as they are. The seams are a file system, a monotonic clock, a transport and etcd's client. |

A seed draws one or two clusters, two or three hosts, a spool size, skews (one wild clock in five seeds), and two to nine of 24 kinds of
fault, which strike for 20 s: at once, or on a node's nth write, sync or call. Played processes keep the truth. An operator asks for
spans throughout and pulls some. At the end, or in mid-storm, every host is lost, every recorder loses power and one in each cluster its
disk; all that was ever called sealed must then pull, and hold the true events, images and binaries, each write before its read.
Sealing must resume within a minute and an epoch, and holes must be named. Four seeds in ten destroy nothing, and may have no hole at all.
That last rule found two of the five bugs.

**Stood in for:** the shim, so its clock and its tags are played and not tested; etcd, as one register that needs a majority and may be
emptied; TCP and TLS. Host folders are real files in `/dev/shm`.

**Not simulated:** slow disks, and a pause of a node's timers, since time in a bubble stops while anyone waits for a mutex: a pause holds
the node's messages. A kill keeps unsynced bytes as if they were synced. No agent dies between moving its bookmark and freeing a ring.
Only one recorder of a cluster has its disk harmed. Runs are too short for retention, and have no archive.
Seeds from 1,000,000 on are longer, and [put one host's clock far out](wild-clocks.md).
Seeds from 2,000,000 on change the fleet, beside their storm or by themselves: a host leaves, leaves and returns, is destroyed and then removed, or restarts while cut off;
a node is given another fleet's key; or a whole cluster restarts cut off, with its clocks from 5 s to an hour out. Every run has six seeds of each.

## One seed, one run

Each row is how many seeds told the same story twice, log lines and all.

| Step | Same |
|---|---|
| Every draw from a stream named by its purpose and the virtual time; one process a seed, on one thread | 0 of 50 |
| An overlay that seeds the runtime's random numbers, and stops preemption | 1 of 48 |
| Stateless draws for timers, selects and maps; no garbage collection; a fixed pid | 13 of 48 |
| Contexts cancel their children in the order of birth | 96 of 96 |

One shared stream was a wrong guess: the runtime also draws for its own bookkeeping, and one draw more shifts all the rest. So were the
collector and the scheduler's global queue. The last cause showed in a trace of every lock: each first difference came just after a kill,
because a context keeps its children in a map by address. The overlay is a dozen edits to Go 1.26, in `build_test.go`, and fails loudly if they
stop fitting. A seed names a run of one commit only. Real files and large maps are still outside our control; we saw no effect of them.

A seed costs about 0.75 s of CPU and 160 MB (1,500 seeds, on a shared and very busy machine). The default is 256 seeds, and 32 with a wrong clock, on every machine. `.ci/run` asks for 2,048 and those 32.

## What it found

The first 400 seeds failed 13 times, for four reasons. A fifth showed in the next thousand.

| Seed | Bug | Fix |
|---|---|---|
| 25 | **A false seal.** A process killed inside a hole had the hole end at its last floor. With its agent away, it could run unrecorded for minutes of sealed time. | The hole lasts until the process is found dead. That time goes in the bookmark first, so it is said the same twice. |
| 90 | **A seal taken back.** A read of a write that fell in an agent's hole counted as one that the log denies, and spoiled its run from the start. | It spoils from the hole on. |
| 468 | **A seal that would not pull.** After a restart with a rolled-back spool, the collector made up a hole and an exit whose numbers were those of stored events. | It says nothing of a process that went with its ring. `Lost` names the hole. |
| 188 | **Saved data given up.** One recorder rolled back, one that never had the chunk, and the third silent: a majority said that it was gone. | All must answer, or 45 s pass. |
| 143 | An agent killed just after joining came back as a host with a lost past, and made a hole. | A note in the host folder, which cannot be rolled back, says that it is unused. |

Later, 2 seeds of 2,048 made a recorder **panic in its index**. Pebble takes a flipped bit in its manifest for a torn end, and can then open old files with
its sequence numbers back at the start. A recorder now reads that manifest through first, and builds the index again if it cannot.

The simulation had three bugs of its own. A delayed fault ended before it began, and a call outlived its recorder's listener. And Pebble
tries a failed compaction again at once, which with no preemption and no garbage collection filled the machine's memory (seeds 3028 and
3450). Reads of the index now yield, and a run has a memory limit.

## Planted bugs

`go test ./test/simulation -tags planted -run Planted` plants each with an overlay, and counts the seeds that had finished when one failed.

| Bug | Seeds |
|---|---|
| A recorder never syncs | 1 |
| A recorder acks 20 ms before it syncs | 61 |
| One disk is a quorum | 12 |
| The tail of a dead process is dropped | 1 |
| A promise does not raise the floor | 1 |
| A host records before it is on the roster | 66 |
| The tail that a host lost is passed over | 33 |
| A host that was never heard from is missing from the roster | 522 |
| A new process is missing from its host's promise | 1 |
| Events are ordered by wall clock | 1 |
| A window is cut by wall clock | 1 |
| A window lacks the senders that it needs | 8 |
| The fixes for seeds 25, 90, 143 and 468, each undone | 1, 352, 195, 370 |
| The fix for seed 188, undone | 297 |

That last one needs three faults in the right order, and was not caught until they were made one kind of fault, `hideChunks`.

A seed's run changes with the code, so a kept seed is a weak guard. Each of the eleven real bugs in `planted_test.go` also has a test with no chance in it, which every run includes.
Each was put back in turn, and this test failed:

| Bug | Test |
|---|---|
| A death ends a hole too soon | `TestDeathInAHoleEndsItNoSooner` |
| A read from a hole is one that the log denies | `TestReadsFromAHoleSpoilNothingBeforeIt` |
| An end is invented from an old spool | `TestMachineRestarts` |
| A majority gives a chunk up | `TestAChunkIsNotGivenUpWhileARecorderThatMayHoldItIsDown` |
| A host that has only just joined has a past | `TestAnAgentThatDiedJustAfterJoiningHasLostNothing` |
| A clock that has jumped is believed; what was stamped ahead is taken once the clock is set back | `TestWhatAHostDidFarAheadIsAHole` |
| What a fast clock spooled is shipped | `TestASpoolThatAnEarlierBootStampedFarAheadIsNotShipped` |
| A host that was behind promises that time | `TestAHostThatMayBeBehindPromisesNothingAfterAFarTag` |
| A run-up may be out of order | `TestARunUpFromBeforeTheHorizonMayBeOutOfOrder` |
| A clock never steps back | `TestAnAgentStepsBackOnlyOnAMajoritysWord` |

## Fresh seeds for 0.5

At 20fc373, with `-first 820000`, all of these passed: 3,000 ordinary seeds (13,435 windows verified), 3,000 in which a host's clock goes wrong (28,249), and 300 of a changing fleet (2,685).
