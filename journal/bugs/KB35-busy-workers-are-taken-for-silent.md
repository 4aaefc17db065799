# KB35: busy workers are taken for silent

State: partly fixed

**Found by** the third run at full size.

**How it showed.** At full size the workers shared machines with busy services, at a low priority. They missed their heartbeats, and one history was dealt to over six at once.

**Cause.** A task was dealt again whenever all its workers were silent, with no bound, and each copy starved one more worker. By reading, a leader that was itself starved also took all its workers for silent, since it had not read what they sent.

**Fix.** A third attempt begins only when both earlier workers have been silent for 4 s more, a fourth after 16 s, and a fifth after 64 s. A dealer whose own tick was over a second late deals nothing again for a second.

**Not done.** Heartbeats at normal priority: a process with no privilege cannot lower its nice value again. So a starved worker is still taken for silent, and the fix has been seen only in virtual time.

**Test.** `TestATaskIsNotCopiedToEveryStarvedWorker` and `TestADealerThatWasStalledDoesNotTakeItsWorkersForSilent` in `internal/task`; open: `TestKnownIssueAStarvedWorkersTaskIsAlsoRunElsewhere`.

**Cost.** A task whose first two workers both freeze waits 4 s more.
