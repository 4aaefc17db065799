# Running the large fleet's code on twelve processes

## The problem

Speed at full size came from second paths that begin at some size: stored plans, judging by pages, reading remotely, skipping in a search. Over twenty such sizes were private constants, and the tests' fleets were below all of them. So the code that production runs was the code that no fleet test ran.

## The options

| Option | Verdict |
|---|---|
| A field for each size, on the type that uses it | Three existed. They serve a unit test, and cannot reach a recorder or a worker that is another process. |
| A variable of the environment | The stand-in and the profile strip `REPRISE_` from their children, and a user could set it. |
| Settings in the config | They would be promises, and every node would have to agree on them. |
| **One struct, with other values under a build tag** | Chosen. A shipped binary cannot be shrunk, and every node of a test has the same values, since it is the same binary. It costs one more link of `reprise` for each suite. |

Recorded services are built by the usual binary, and shared with the usual tests. The shim has none of these sizes.

## What it showed

27 tests of fleets, promises and verdicts ran once on the shrunk build, at a load of 100 to 400. All ten of the promises' storms and losses passed, with plans stored for epochs of 3 s and judged in pages of 30 summaries. Three others failed:

| Test | Why | Judgement |
|---|---|---|
| `TestWorkersAnswerAsAPulledWindowWhileNodesFail` | A large window's replay adds `ends_as_recorded`. | As documented. The events and digests were equal. |
| `TestWholeLazyAndCachelessWindowsGiveTheSameAnswers` | A history stopped at a silence. | As documented, and [a known issue](bugs/O22-history-stops-at-a-silence.md). |
| `TestAStoryIsRerunAlikeFromColdAndKeptWithOtherClientsStatements` | A rerun on a worker and one with `--local` came from different windows. The verdict was the same. | A bug: a stub that was planned again had lost the time from which its history searched. It is fixed. |

So a test that demands a complete answer cannot always run shrunk. The full tier runs a chosen dozen, and the soak runs all, where the first two above still fail for those reasons.

`TestEveryWayOfAskingGivesOneAnswerThroughTrouble` was written to run both ways. It asks sixteen questions of workers and of the team's server, with seeded cuts, kills, pauses, full disks, short memory and flipped bits. Its first run found that a binary which did not fit in a worker's memory counted as the task's own failure, and that the refusal did not name memory.
It leaves out `debug`, `diff` and reruns, and asks the server only what that offers.

## What is not shrunk

The limits of an agent's reports (256 flows, 400 senders), of outside Services, of a kept incident's processes and of a doubt's width are still constants. Shrinking them changes what a fault or a seal may claim, so each needs tests that expect that. The lengths of slices follow from the clocks' bounds, and cannot shrink.
