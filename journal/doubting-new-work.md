# What it cost to doubt a rerun's new work

Delays that stay near the recording had true verdicts. Once a rerun did something new, such as a retry, finding no objection counted as proof, and some twenty kinds of verdict were false and confirmed.
Each has a page in [bugs](bugs), from SD1 on. This page has what the rules cost together, and the wrong guesses on the way.

## The cost

| After the rules | True | Inconclusive | False |
|---|---|---|---|
| Reruns, on the six [classic systems](ground-truth.md) and *duplicate account* | 28 | 0 | 0 |
| First causes | 7 | 0 | 0 |
| Faulty and fixed builds | 12 | 1 | 0 |

The inconclusive one takes an advisory lock with WAL alone, which an older rule doubts. One build was not tried, since no host confirmed a live fault in time; the load average was 200 to 370. The other nine held-back systems were not run.
The run came before the last two changes to the rule on computing. The demo's fixed build was cured in two runs of three. In the other, the restarted old build did not race, and the cause of that was not looked for.

A verdict has more runs only if a client gives up or a request is extra: [up to 12](choices-of-a-proxy.md), and up to 3 for moved requests among three or more replicas. A rerun with no `--symptom` makes one more replay, to learn its messages' contents.

## The second round

The rules from TB4 on have their own costs on their pages. These are their sums.

| Systems | Code | Reruns | First causes | Builds |
|---|---|---|---|---|
| The six classic ones | with those rules, before the last few changes to them | 22 true | 6 true | 12 true |
| The ten held-back ones | 3f78abc7, before them | 50 true, 2 inconclusive | 10 true | 16 true, 4 inconclusive |

None was false. Two of the held-back systems were run again after the rules: 15 true, 3 inconclusive and none false. The rule about a front proxy lost two true verdicts on one of them. What the rules cost on the other eight is not known. The demo's fixed build was cured in three runs of three.
On 3f78abc7, 54 of the 76 races at a store agreed with their live runs and 22 were inconclusive, since that test gave Redis a stale snapshot. With that mended, and all the rules, 76 of 76 agree. With only a dump, 37 of 38 are inconclusive, as before.

Each invariant of a verdict has a seeded test.

| Invariant | Test |
|---|---|
| A proxy's choices | `TestAProxysPickIsAsRecordedOrIsTried` |
| What a copy's answer may vary with | `TestEachCommandThatTheServerSaysMayVaryIsDoubtedOrFollowed`, `TestEveryFunctionThatTheServerCallsVolatileIsFollowedOrAGuess` (the servers' catalogues, in place of seeds) |
| What a copy knows | `TestACopyWithNoBackupKnowsAKeyOnlyWhenAnAnswerProvesIt` |
| Which request is which | `TestADelayAndRandomNumbersGoToTheRequestWithTheirBytes` |
| The window's end | `TestNoWindowThatCutsTheStorysNewWorkShortGivesAVerdict` |
| A guess's reach | `TestAGuessReachesAllThatItCouldHaveAltered` |
| A new build's rivals | `TestABuildNeverPassesBecauseItsRivalsAreSpreadOtherwise` |
| Premises | `TestNoVerdictThatAPremiseCouldTurnIsConfirmed` |

Those for Redis's catalogue and a guess's reach fail on e38261a1. Those for a proxy, the window, rivals and premises do not compile there, and were seen to fail with their rule taken out.

## Wrong guesses

- **That a log has each message's digest.** It is 0 for every RPC message, so a comparison of two always succeeded. The contents come from a replay.
- **That a replay shows which goroutines have ended.** It stopped at the first preemption check after a log's last event, so a goroutine that then returned seemed to be at work. That made a true fix inconclusive. A replay that is asked for notes now runs on to its next question.
- **That a late message has passed every like one between its two times.** It has not passed an earlier one that has come. The first rule no longer held a second delayed call at its head.
- **That a sum of computing is the same on both sides.** [Two rules failed](bugs/SD13-new-work-took-a-tenth-of-its-time.md) before both sides counted the same computations.
