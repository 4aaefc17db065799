# Are the tests of 0.6 as strict as those of 0.5?

The redesign removed or changed some hundreds of tests. This review is by someone who wrote none of those changes.

## Method

- The names of all `Test` and `Fuzz` functions at c1c52a2 were compared with those at 8459898: 159 of 1,278 were gone, and 193 were new. Each that was gone was traced to a successor, or to a deleted feature.
- The diff of each changed test file was read, from the commit that only moved packages. For `internal/`, that was each hunk that replaces lines. Files that went whole with a feature were judged by their tests' names.
- The diff was searched for new skips and build tags.
- Each `TestKnownIssue` test that was gone was compared with its successor and the state of its page.

Successors were read, and not run or mutated.

## Weaker, and restored

`TestKnownIssueABurstOfOtherStepsMissesItsStall` was deleted, and [its page](bugs/N-rerun-misses-a-short-stall.md) marked as fixed, because a verdict's control now catches the effect.
The test still fails, and a rerun with no `--symptom` has no control. It is a known issue again.

The probes `mapped-{sent,given,duplicate,handed-down}-in-memory` went with the detectors for tmpfs, but also demanded the stock build's live output. They are back, in `TestSharingTheDescriptorOfAMappedFileChangesNothing`.

## Weaker, and not restored

| Test | What is no longer demanded | Judgement |
|---|---|---|
| The simulation's `mayHaveRisenPast`, for seeds from 9,000,000 | It excuses any absent event near a window's end, and not only one with an outside read in its past. It was widened after two seeds failed. `verifyHalves`, which was added then, checks one cut for each seed, and none of the storm's pulls. | Those seeds are new, so no old demand fell. It should demand each excused event in the next window. |
| The probes of other processes' stores on tmpfs | A hole. A sealed window whose replay reports a divergence now passes too. | By design, and in `docs/exactness.md`. |
| `TestFirstCheckpointIsKilled`, `TestTheFirstImageOutlivesItsWriter` | That a killed first writer makes no hole. | By design: a service no longer waits for its first image. The audit is unchanged. |
| The tests of notices and relays | That a silent service on a host that is not enrolled is noticed. | By design: membership is closed. One with traffic is still refused. |
| The harsh simulations | That sealing resumes with no operator after a machine is lost. They now run `hosts remove`. | By design: silence removes no host. |
| `TestAHostThatStartsWhileCutOffRecordsItsServices` | That a host records while no recorder has answered it. | By design: it enrols first. |
| `TestKnownIssueACheckpointsStopCopiesEveryOpenFile` | A copy of at most 64 kB in a stop. | The copy remains, and its page gives its time. It gives no wrong answer. |
| The gauge of overload | Its old thresholds. | Replaced with the gauge. |
| Tests that need PostgreSQL, Redis, nginx or Chromium | They skip without `REPRISE_TEST_FULL`. | The full tiers set it. |

No old seed, time limit or workload of a fault test was changed to make it pass. The simulation's oracle for old seeds is stricter: an absent event needs a listed gap at its instant, and not just an absent host.
Those seeds have no exchanges of clocks, though every fleet of 0.6 has them. So measured clocks are not simulated together with a changing fleet.

A second pass, from 8459898 to f828eaa, found no test removed and no assertion loosened. Three tests changed their staging:
the idle server must be asleep after its silence too, a near miss is delayed by its recorded margin, and the fixture of `final_test.go` in `internal/store/catalog` begins 15 s later, for no stated reason.
The seeds that had failed are now kept, and the estimate no longer spreads a jump over seconds. But `mayHaveRisenPast` still allows for the whole jump, up to 2.1 s, which should go.

A third, to 82ca51c, found none weaker either. The promises' audit now excuses a line only by a listed gap at its time, and takes any change of a sealed span for a broken promise.
A rerun across a lost host is no longer refused; its test demands instead that the lost process stays silent, and that the verdict is inconclusive.

Many pages in `bugs/` still name tests that went with their features.

## Trying to break the fixes

| Class | Tried | Found |
|---|---|---|
| Verdicts | About ten staged races, with real PostgreSQL and Redis | Seven false verdicts, each `confirmed`: an `EXEC` after `WATCH`; two updates that collide on a unique column; a quoted table name with a hyphen; a table after a join's condition; a line of stdout with stderr in its midst; a second occurrence that hangs; and a body that cannot be decoded. With their fixes, the first six are inconclusive or right. [The last was fixed too](bugs/N-verdict-misses-an-undecoded-body.md). |
| Search | An id in fifteen forms, given to the scanner | [Silent misses](bugs/N-search-misses-printed-bytes.md), fixed. |
| Export | The policy was read, and a window's three default exports were searched for its paths, ids and output | Nothing. |
| YAML | The decoder was read, and nine odd fault files were given to `rerun` | Nothing. |
| Upgrade | Four recorders, then three agents, then three services went from 0.5 to 8459898, one every 5 s, under 100 calls a second at most, on one machine | No gap: 62 s across it were sealed, and replayed exactly. |

The fixes for the split line and for the second occurrence were seen to work on those recordings, and have since been given tests in `internal/query/verdict`.

## Late changes to the promises' checker

A reading of them found two checks that are looser than before. `checkState` accepts a refusal for the `messages` level at any event of the run-up, even with no gap.
`checkFindings` excuses lines by the history's own gaps, which it does not compare with the sealed window, so an empty history that was refused can pass.
Both have since been tightened: `windows` must bear out a refusal in the run-up, and a history's gaps count only if the window has some.
The simulation now pulls the next window for each event that `mayHaveRisenPast` excused (`verifyDeferred`). Without the allowance for a clock's jump, seed 9000050 fails: an event 104 ms before the cut is in the next window. So that stays.

## The changes after 54463bd

A model that wrote none of them read every hunk that removes or alters a line of a test, from 54463bd to c361196f. It did not run those tests, or read their successors in new files.

| Test | Was weaker by | Now |
|---|---|---|
| `TestRerunAcrossKillsAndACut` | It recorded again after its check had failed, if that rerun reported an overload. | Restored. A recording is chosen by its stalls, and judged once. |
| `TestRerun` | It delayed a near miss by 500 ms over its margin, and not 100. | Restored |
| `TestADelayCrossesAProxyBothWays` | It counted a recorded hop towards a delay of 100 ms. | Restored |
| `assumedBesidesStalls` | It allows "missed a stall" with no stall in sight. | Still so |
| The races in `test/verdicts` | Their margins are up to ten times wider, and they wait ten minutes, not three. So a rerun that is wrong by tens of milliseconds gets the same verdicts. | Still so |

Two tests went with their features: `history --quick`, and a service that keeps every payload.

## Three tests that the new behaviour outdated

These were read by someone who had not changed them.

| Test | Judgement |
|---|---|
| `TestLinksAndFaultsCrossTranslatedAddresses` | The first change was weaker: the public route need not succeed, and no caller used both kinds of route. Both demands are back, with the check for leaked tags. |
| `TestSearchesSeeAllThatWasSaid` | About as strict. It counts a request's events by `trace`, so a trace that holds too much would pass here. |
| `TestAWindowThatIsPlannedByPagesIsTheSame` | As strict, but its fixture has no peers, so merging their tables across pages is untested. |

That reading also found that `verifyDeferred` accepts a gap at any time of the next window; that the scratch stores' test relies on margins of 500 ms with no check for stalls;
and that `TestRerunAcrossKillsAndACut` has a narrower workload than before, since it discards up to two starved recordings. None of these has been changed.

## The changes from 02d60657 to a8143009

A model that wrote none of them read every hunk that removes or alters a line of a test. It ran nothing.

| Test | Was weaker by | Now |
|---|---|---|
| The known issues of a lost chunk and of encoded text | Their successors showed only the part that was fixed. | Restored, as known issues |
| The known issue of a crowded `/dev/shm` | Its successor measured an inner function. | Restored, as an ordinary test |
| `TestAHistoryFetchesOnlyItsStory…` | It narrowed `--within`. | The default is checked too. |
| `TestAMachineThatRestartsEndsItsEarlierIncarnation` | It skips on a machine with no hardware id. | Still so |
| The known issue of a second Redis list | It demands a doubt, and no longer certainty. | Accepted: the recording cannot decide. |
| `TestAFirstBindDoesNotWait`, `TestTryingAQueueIsAStepOfOtherWork` | The first lost its bound of 1.5 s, and the second its case of one queue. | Still so |

Of the admitted tests, that reader found O69, O70, O74 to O77 and O79 restored. O72 has a race with margins of 10 ms, though starved recordings are still made again. O71 and O80 are half done, and O68, O73 and O78 are not.
## The changes from f760321a to 77ab6aec

A model that wrote none of them read the diff of every test file that was changed or removed up to 27554922, and skimmed those up to 77ab6aec. It ran none of those tests.
Of the successors in new files it checked only a few lines of three. The later 42bf58ca and 49d32dce were read too.

| Test | Was weaker by | Now |
|---|---|---|
| `TestAGroupOfRecordersIsAddedUnderLoad` | It was deleted, so no test added a group of real processes. | Restored |
| `TestExact` | It skipped its demand that payloads are left out whenever a process had offloaded. | Restored, by recording with offload off. So it no longer has the default settings. |
| Three tests of outgrowing a core | They turned offload off, and so lacked the default settings. | `TestTwoCallersWhoseHandlersComputeGetTwoCores` has them again. |
| `TestStoresAreTrustedOnlyWhereNoWriteHasChangedSides` | Its race in PostgreSQL has no other traffic, since that traffic now makes guesses. | Still so |
| `TestAScratchCopyDecidesARaceInAStore` | It discards recordings with stalls, before any verdict. | Still so |
| `wantReadsOfWrites` | It skips a process's reads of its own writes, and compares them with nothing. | Still so |
| `TestRefusals` | Nothing demands that a build with cgo off names cgo. | Still so |
| The fleets, verdicts and promises | They build without `-level=exact`, so a broken edit of the runtime fails them late and obscurely. | Still so |

These were reversed on purpose, and now demand a more cautious answer: five mappings on tmpfs that were exact, four answers of stores and callbacks that were trusted, and a raw stranger that was `outside`.
A burst of 200 callers, which had to stay on one core, must now leave it. The other changes are as strict or stricter.

## The changes from 89bf684b to 263fad9e

A model that wrote none of them read the diff of every test file that was changed or removed. It compared only the words of four commits of renames, and only the complaints of the helpers that left `classics_test.go`. It ran none of these tests.

| Test | Change | Judgement |
|---|---|---|
| `matchesLive`, in `test/fleet` | It accepted a line from any time before the window, unless that was run-up. | Weaker. It now allows 500 ms, where it used to allow none. |
| `TestWhatIsLeftOfALoadedFleetReplays` | It has no cache, and stages up to five losses until one costs another process. | As strict: every loss is judged, and only the staging is repeated. It no longer covers a pull that races the caches' uploads. |
| The sockets program's `options` | It asks for plain TCP. | As strict, since stock Go failed too. No program in `test/conformance` dials with multipath TCP. |
| Four planted bugs in `test/simulation` | They quote the code as it is now. | The same bugs, which must give the same complaints. |
| `TestAFloodThatShowsOnlyBrieflyInTheRunQueueIsSwamping` | Its limit went from 51 to 121 ms, and it then became a known issue's test. | Withdrawn with the rule that it tested. Both were new since 89bf684b. |
| `TestTagsAreRepeatedAtABoundedRate` | It drops packets by their TTL, and not by a filter. | As strict: it still demands that TCP retransmits, and has the same bounds. |
| `TestASlowListingOfNotesCausesNoOther` | Its listing lasts twice the longest gap, and not four times. | It still exceeds that gap. It and its neighbour replace a known issue's test. |
| Two tests of peers in `inspect` | A call with no header is `unknown` while a host is absent. | More cautious, and the old answer is still demanded where no log is lost. |
| `TestWithoutAQuorumOnlyFaultsAreRefused` | It ignores the recorder's own notice of pins. | As strict. |
| The recorder's tests | They keep data for 200 years. | As strict, since a sweep was never their subject. |
| `TestTicks`, `TestModulesAnywhere` | They tell two kinds of tick apart. | Stricter. |
| `compute`, in the stalls program | Each step does more, since such loops became faster. | No limit changed. Whether its time is as before was not measured. |
| `TestReferenceIsCurrent` | The page has no flags. | Narrower: a change to a flag's help fails no test of that page. |
| `TestTallyFindsAnyChangedLine` | It went with its code. | The tests of `matchReplay` cover its successor. |

The other changes add checks, or follow new signatures and selectors.
The checker's changes to its own tests are in [its journal](checking.md#the-checkers-own-mistakes), and are not reviewed here.

A second reader found `TestNoVerdictIsFalse` as strict as before: it has the same races and truths, and adds scoped reruns. Its stores now come in one order, where a map gave several.

## The eight tests of 0.7 that the work for 0.8 dropped

| Test | Now | Judgement |
|---|---|---|
| `TestAGoroutineThatComputesAloneStaysSerial` | Restored | It passes unchanged. |
| `TestACopyBehavesAsAMappingOfItsFile` | `TestAMappingShowsItsFile` | The same nine probes. One that could fall back must now be exact. |
| `TestSharingTheDescriptorOfAMappedFileChangesNothing` | `TestAMappedFileThatOthersCouldStoreToUnseenIsNotExact` | The same probes and live output. They must now fall back, which is the fix of [O21](bugs/O21-mapped-file-changes-unseen.md). |
| `TestKnownIssueATapRunsBeforeItsHeldRequest` | The scene `early` of `TestRPCHooks` | The same scene, on three versions of grpc-go. |
| `TestKnownIssuePairingHoldsEveryUntaggedMessage` | `TestPairingHoldsLittleForAnUntaggedMessage` | The same logs and bound. |
| `TestKnownIssueALargeFleetCannotKeepAnOldCheckpointExact` | `TestAProcessWithNoRecentCheckpointStaysExact` | The same verdict. The number of hosts is no longer an input. |
| `TestKnownIssueAnOldObjectThatIsDeletedCountsAsCopied` | `TestWhatTheArchiveHasLostIsCopiedAgainBeforeItIsDeleted` | The object is read back before its other copy goes. |
| `TestTallyFindsAnyChangedLine` | `TestAReplayMustPrintWhatItsWindowClaims` | Its successor has the missing, repeated and misplaced line. |

No test killed a copier during a return from the messages level, or showed that a return does not wait for its image. `TestAReturnNeitherWaitsForItsCopierNorLosesALineWithIt` does both, by stopping the copier with `ptrace` just before it names its image. It fails, with a hole, if a checkpoint that follows the messages level is not provisional.

The quick path on all cores was read beside `writeStream`, condition by condition. It declines each case that a fix to writes covers: a reset, a hang-up, a fault, a tag, a disowned end, a second writer, a write that may not fit, and a segment that is due.
A short or failed write goes on to a full turn. It leaves out only `inFlight`, which only tags use. No fault was found.

## Tests of 0.8 that a second reader found weaker

- `TestAWrongClockMovesNoRecorder` lacks the case in which hosts disagree. That of a majority that races was dropped on purpose.
- `TestACallThatWasHeldUpIsNoAgreement` lacks the second call, 40 s ahead, and checks only the tally.
- `TestAStoryIsRerunAlikeFromColdAndKeptWithOtherClientsStatements` has 3 replicas where its predecessor had 35, and its case of a whole table checks `Observed` and not the verdict.

All three are restored. The first then [found a bug](bugs/N-hosts-that-disagree-move-the-fleets-time.md), and [so did the third](reruns-at-full-size.md). The five predecessors of `TestAWindowClaimsOnlyTheHostsAndTimesThatWereAccountedFor` were not compared with it.

## Fleet tests that left something to the machine

CI had twice refused a commit for one rare failure among 214 jobs. So the tests of real fleets were read for places that hope for a race, time the machine, or have an incomplete oracle.
These are the ten that seemed likeliest to fail. Only the first two had been seen to. The rest come from reading, and their rates were not measured.

| Test | What it left to the machine | Now |
|---|---|---|
| Every test of faults under load, as `TestKilledRecordersLoseNothing` | A service whose core is stolen rightly takes all cores. | See below. |
| Every test that stops a node and then copies or deletes its folder | `SIGSTOP` returns before the threads have stopped. Run 10's fix was for one test of seven. | It waits for each thread, and deletes again a folder to which a running node adds a file. |
| `TestLarkspurOnKubernetes` | It sent one pair of orders, 100 ms apart, and demanded a verdict however the recording had stalled. | It stages a double booking with no stall of 750 ms. The verdict has one try. |
| `TestAFaultPicksOneCallOfOneMethod` | Its thirteen calls take 330 ms, and could all come while `fault apply` ran. | It waits for the failure, and then for thirteen more. |
| `TestQuestionsCrossAProcessAtTheMessagesLevel` | At each hop it took the first of two rival orders, and its window could end before the ledger's entry. | It follows one order, and waits for the alarm. |
| The live half of `TestRerun` | It had one try. | It has up to three fleets. A miss whose notice was not late fails at once. |
| The two tests of worlds in `test/verdicts` | Each live truth had one try, with a margin of 300 to 600 ms. | The truths are staged. The verdicts are judged as before. |
| `TestRecordersComeAndGoUnderLoad`, `TestAGroupOfRecordersIsAddedUnderLoad` | No request could time out. | The same, unless time was stolen. |
| `TestEachFaultCanBeTheChange` | It reran a recording however that had stalled. | It records again after a stall of 750 ms. |
| `TestWorkersAnswerAsAPulledWindowWhileNodesFail` | It deleted the results of recorders that could be storing one. | As in the second row. |

**A service that leaves its thread.**

| Option | Outcome |
|---|---|
| `outgrow_after: 0s` everywhere | It drops the check that a fault's backlog is not taken for overload. It is used for the tests of reruns, the debugger and the page, which need exact time and are not about load. |
| Accept any hole of a process that outgrew its core | It drops the same check. |
| Record again | It is a retry, and costs two minutes. |
| **Measure the stolen time** | Chosen for the tests of faults. Such a hole is accepted only within 12 s of a second in which a third of a core was stolen, and the partial window must still replay every line. A calm machine excuses nothing. |

That path was run once, with a made-up steal and a real overload. It first failed: such time is listed as `partial`, and the change had assumed `broken`. `pull --wait` also waits its whole time for it, though it can never be sealed.

**A second reader's judgement of these changes (fec97bbc).** The stagings are as strict as before. The excuse for a service that takes all cores is weaker while time is stolen.

**Not repaired.** `TestStorm` in `test/promises` demands exact time at ten times its load, and that module shares no code with the others. `TestServicesOutliveTheRecording` bounds a host folder by the heap that a process has now. `TestLastCopy` gives a third copy 6 s.

## The changes of the work at full size

| Test | Change | Judgement |
|---|---|---|
| `TestMemoryThatARaceMayHaveChangedIsAGuessUnlessNoneIsDeclared` | The memory is listed, and is no guess. | **Weaker, [by design](offload-by-default.md).** With default settings, a program whose data race leaves no trace can get a confirmed verdict that is false live. It is a known issue again. |
| `TestRerun`'s oracle of the change's future | It also takes the inputs since the last poll. | A little wider, and needed. Each such input must still come of the change. |
| `TestStepsThroughAClientAreStoredInOrderAcrossMachines` | It reads the resolution by its other name, and a step in unmeasured time need only be marked. | It demands what is promised, and now also that a tenth of the steps were measured. |
| `TestOnlyAClientOpensAJobAndOnlyAWorkerOffersOne` | A worker may open a tunnel. | As strict with its new neighbour, which refuses a job with no live command's ticket. |
| The tests of `check` in slices of time | They go by epochs. | Every lie and count is still demanded both ways. Slices that end inside an epoch no longer exist. |
| The tests of stored plans, of a head start, of parcels and of the chart | They compare more. | Stricter. Refusals are compared by their spans and causes, and not their text. |
| `TestWorkersAnswerAsAPulledWindowWhileNodesFail` | It forgets stored results first. | As strict as before results of `--logs` were stored. |
| `TestALazyWindowGainsWhatWasSealedAfterItsHistory` | Its history has a gap of five minutes. | The same assertions. A history now stops at a story's end, so this stages the wait. |
| `TestOutgrowingACore`, three programs that hold the thread, `TestABurstIsNoFlood` | They state an old default, or stage the same thing another way. | As strict. |
| `TestACallAfterTheEndGivesAProxyNoTimeout` | Its symptom is the client's. | As strict. The server's symptom now earns `persists`, and a new test has that with its counterexample. |
| The halves of `TestCausesPassThroughTheOutside` | They leave out what a window calls its run-up. | As strict, but for an event that the whole window and its half both wrongly call so. A second reading of `verifyHalves` in e8089e49 agrees: it asks `IsRunUp`, as `events` does, and an event that is lost or doubled at the middle still fails. The whole and its first half share a start, so it cannot see a wrong run-up there; but the second half's start is put to that test. |
| `TestACausePassesThroughAGapInTheRunUp`, in e8089e49 | Its successor, `TestACauseThatIsRelayedInAGapOfTheRunUpIsOrderedOrMarked`, accepts a mark. | **Weaker,** since part of a fix was undone. The demand for order is kept as [a known issue's](bugs/N-a-log-after-a-gap-follows-nothing.md) expected failure. The staging with the effect on another machine is gone. Later the fix was completed, and the test is back with both. |
| `TestARecordIsReadAcrossPagesAndFiles` | It went with its code. | Its successor compares the reader with `pg_waldump`. That test was not read. |
| Two known issues, of `procPin` and of a Redis pipeline | They are ordinary tests. | The same probe, and more. |

Two tests of recorders had begun to excuse every unanswered request of a load if one of its seconds had much stolen time. That is most runs on a shared machine, so they again excuse none.

## Tests that the fixes of 0.9 replaced

A second model, which wrote none of the changes, read every line of a test that was removed or altered from e38261a1 to 3d059a6d. It ran only the test of the third row. Three tests are weaker.

| Test | It demanded | It demands | Judgement |
|---|---|---|---|
| `TestTasksHaveTheSendersOfJustTheSegmentsThatLackFrames`, in aa18b5ce | On 40 random plans, a task has every sender that it needs and nothing else. Each process is in one task. | `TestATaskHasOnlyTheSendersThatLackFrames`: with 4 seeds on one real recording, a task has only segments that lack frames, and their senders that do too. | **Weaker.** Every sender in one task was [the bug](bugs/SH1-lost-host-replays-the-fleet-in-one-task.md), but other demands went too. A task may now run a lost segment that nothing needs. Units are only counted, and each has one segment. No frame is of the kind that was never cached; another test checks only the answers for those. The old plans and these checks, put to `Rebuilder.Groups`, would restore it. |
| `TestKnownIssueARecursionThatBranchesInALibraryMethodHasNoTick`, in 6ca6afe1 | Such a recursion has a tick. | `TestARecursionThroughTheLibraryLetsOtherGoroutinesRun`: the others run, and the process falls back to the messages level. | **Weaker.** The hang is gone, and a real process shows it. But there is still no tick: the others [wait about 0.4 s](bugs/O46-recursion-through-the-library.md), and exactness is lost. That is still a known issue, and needs its entry and a test. |
| `TestTimeWhoseChunksAreGoneIsListedAsLost`, in 2d6ce601 | Once time is listed as lost, its window is not replaced. | The same, but only after every recorder lists the loss. It also checks `open`, and two recorders down. | **Weaker in that one step,** and stricter otherwise. Only the new steps need the wait. With the old check put before it, the test passed both of two runs. |
| `TestKnownIssueAnAgentThatEnrolsAfterItStartsTakesUpNoConfig` | The first keys are not refused. | `TestAnAgentThatEnrolsAfterItStartsTakesUpAConfig`: the next config is taken up, with one restart. | Stricter. Its node has a worker's role, and the code is the same. |
| `TestAlertsArePinnedOnceAndExpire` | Alerts a minute apart share a pin. | A repeated alert shares its pin. | The old one demanded [a bug](bugs/SC4-a-second-alert-is-not-pinned.md). A new seeded test bounds the pins of a storm. |
| `TestTheOldestAlertMakesRoom` | The oldest pin goes at the limit. | The same, with a fake fleet that enforces the limit. | As strict. |
| `TestAStoredPlanIsTheOneThatSummariesGiveOrIsNotUsed` | Naming any address voids a plan. | Naming a real peer does, and naming an unused address does not. | The old one demanded [a bug](bugs/SL7-one-peer-name-voids-old-plans.md). Stricter. |
| `TestTicks` | No tick under `go:nosplit` or `go:norace`. | Ticks that leave the stack in place. | The old one demanded [a bug](bugs/SE6-spin-with-a-directive-hangs.md). It still compares the whole text. |
| `TestAFullDiskStillTakesWhatWouldEmptyIt` | A disk with no room does not open. | It opens, and stores and drops nothing. | The old one demanded [a bug](bugs/SC16-a-reload-ends-a-full-recorder.md). As strict. |
| `TestAReplyOnASharedStreamIsTheStorysOnlyIfItAnswersThat`, itself new in 0.9 | A surplus reply is the latest request's. | It is not placed. | The old row demanded [a bug](bugs/TE3-result-after-a-receipt.md). There are three more rows. |
| `TestAProcessThatLacksFramesDoesNotWaitForTheOthersReplays` | No such wait. | The same. Its fake worker knows the new tasks. | As strict. |
| `TestAConfigIsTakenUpOnlyOnceItHasStoppedChanging` | Only the last write is taken up. | The same, with slow recorders. | Stricter. The added sleep stages a bug. |
| `TestAnOpenedWindowAnswersAsAPulledOne` | The same answers, for a story within one epoch. | The same answers, for any story. | Stricter. |
| `TestLinesToALaggingTerminalStayWhole` | Whole lines, with Go's preemption off. | The same, and it is off only at the messages level. | Stricter. |
| `TestAProcessDoesNotSleepBeforeItsFirstCheckpoint` | No sleep, poll or futex. | Nor a blocking lock, wait, sync, read or write. | Stricter. |
| `TestAPeerIsListedThoughItsAddressWasNeverAskedFor` | Six peers, by a prefix. | Ten, by whole addresses. | Stricter. |
| The tests of MongoDB's failed writes, of Redis's records and of a kept copy's keys | Their cases. | The same and more. A stream's entry is known by its fields too. | Stricter. |
| The tests in `test/releases` | Old releases give their answers. | The same, with 0.8 and an opened window. A newly kept release has epochs of 10 s. | Stricter. The older ones keep 3 s. |

The other changes follow a new signature or move a helper, and alter no demand. `make check` now leaves out `query/incident`, which had no tests before; `make test` runs it.

**Entries that left the known issues.** Three of the five went with their bugs: an agent that enrols late, [broken time with no plan](bugs/SH4-time-without-a-plan.md) and [a starved service's memory](bugs/KB33-starved-service-grows.md). Each has a test, though none holds the marker's share in the last.
Two left something behind that the list no longer has. One is the recursion above. The other is `trace` on an opened window, which [can still differ](bugs/KB74-a-trace-doubts-more-on-an-opened-window.md) if a request's id came over 5 s before.

All four were then mended. `TestAGroupRunsJustWhatItsUnitsNeed` makes the old demands of the 40 random plans. The recursion's test is back, the refusal is checked before the wait, and both entries are listed again.

## Tests that the fixes of known issues replaced

A second model, which wrote none of the changes, read the lines of tests that were removed or altered in fd25be06, cd11bd14 and 3eb704dd, and from 3f78abc7 to 9bda548b. Three tests that were weaker are restored. Five more, and those of small logs, are still weaker.

| Test | It demanded | It demands | Judgement |
|---|---|---|---|
| `TestADamagedExtensionIsFetchedAgain`, in fd25be06 | An extension that does not open is fetched again. | So is one that opens, and has a damaged log. | It had traded one case for another. **Restored:** it has both. |
| The script of SF7 | A signed, compressed request is kept, and `test` fails on it. | Two unit tests, neither of which runs `keep`. | It was weaker. **Restored** as `TestASignedAndCompressedRequestIsKept`, which fails with the fix taken out. |
| The scripts of TE7 and TF2 | The answer agrees with a live run. | The model's latency, and a real copy's doubts, over more cases. | **Weaker:** neither goes from a recording to a verdict. Each old script was run once, and passed. |
| The scripts of TB4 and TE8 | The verdict is the live one, or `inconclusive`. | A real rerun lists a decisive guess, and a control lists none. | **A little weaker:** there is no live run, and TB4's partition is only in a seeded test. Each old script was run once, and passed. |
| The script of SH3 | At most half of 60 processes run. | Just one or two of four run, with the right outcome. | Stricter, on a smaller fleet. |
| `TestKnownIssuePairingHoldsEveryUntaggedDatagram` | Pairing holds a byte for each datagram. | `TestALongRecordingIsNotPairedAllAtOnce`: 20 bytes, over an hour in slices. | **Weaker in its bound,** but memory no longer grows much with length, which was the issue. It calls `divide` itself, so it does not show that `record` does. |
| `TestSmallLogsLeaveOutTheBodiesThatPassAProxy`, and the tests of `internal/splice` | Bodies are left out, and restored however they are divided, and across a lost host. | One recording by 0.8 gives its answers, and reruns. | The writer is gone. **Weaker for the reader,** which stays: that recording has no gRPC and no lost host. |
| `TestKnownIssueALimitedServiceHasLittleRingWhileItsAgentIsAway` | A burst makes no hole. | The same, once the agent has allocated ahead. | As strict but for that wait. A crowded host is still a known issue. |
| `TestKnownIssueAPinIsLostWithItsCluster` | The pin pulls after the loss. | `TestAPinOutlivesItsCluster`: the same once it is copied, and more. | As strict as the promise. The README keeps the rest. |
| `TestAWriteToASmallWindowMakesNoHole`, and its twin on one machine | No hole, and the tag of a write that the kernel cuts is unsure. | No hole, and each sure tag is true. | As strict: the driver now cuts that write. A staging with a low-water mark still demands the unsure tag. |
| `TestPullReplacesOnlyWhatCanBeHadAgain` | A window whose chunks are only listed is replaced. | It is refused, and may be replaced once they are stored. | The old one demanded a bug. Stricter. |
| `TestKnownIssueADelayRunsOverOnABusyOutsideStream` | The first of 20 writes is timed exactly. | Each of 100,000 is timed within a 200th of the wait. | Stricter, but for that case. **Restored** beside it. |
| The known issues of delayed datagrams, cut links, C's filters, mapped files, long copies, paused writes and a build's images | Their cases. | Each old case has an ordinary test. What is left has a narrower known issue. | As strict. |
| The tests of agents of 0.2 and 0.3, of roaming, of a second replay and of a plan's ends | Those modes. | Nothing of them. | They went with their code. |
| `TestEveryOpenBugIsAKnownIssueWithATest` | An open bug names a Go test. | It may name a script. | As strict, since both are run and must fail. |
| The probe `churn`, `TestLarkspurOnKubernetes`, and the tests of `debug` and `link heal` | Their cases. | The same and more. | Stricter. |

The other changes follow a new signature or move a helper, and alter no demand.

**A lost pin.** The script of A2 staged a loss that copying now prevents. `TestTheLossOfAPinThatWasNeverSealedIsReported` makes its demand of a pin that is not copied, with the same awaited host, and `TestAPinThatWasOnlyPartlyCopiedIsLost` of one that is. Both ask the catalog, and not the command.

**Entries that left the known issues.** Each went with a fix. One is listed again, in part: [KB16](bugs/KB16-a-pause-followed-its-message.md) is not proved to explain three verdicts, and a pause that no log shows still turned two.

**Not read:** the fixes themselves, most tests that were only added, the deleted scripts' helpers and programs, the bodies of `internal/splice`'s tests, and the other commits between fd25be06 and 3f78abc7. The entries that had had no test were mostly judged by their bugs' pages and their new tests' names.
