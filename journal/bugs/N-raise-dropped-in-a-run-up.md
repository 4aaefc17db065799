# N: with tags, on one machine, a run-up holds an effect before its cause

State: fixed

**How it showed.** Found by a tester of the core, in a mild storm on one starved machine (seed 518933172, at d360828). In two windows a read of the run-up was stored 52 ms before its cause, which had been restamped. The cause had passed through a third process, before that one's first checkpoint in the window.

**Cause.** Traced in the stored window. A read of a write from before its writer's log [rises with every event that has an earlier stamp](N-restamping-inverts-a-run-up.md). Some of those events had in truth come after the read, as the shared clock showed. That made a cycle, and pairing dropped the read's edge, with all its true causes. It dropped 34 such edges in the tester's two windows. There were four siblings:

- The edge from a send to a delivery that was read before its log begins also rests on stamps, and was dropped alike.
- A raised checkpoint did not pass its raise through a later log, so a cause and its effect got one stamp.
- A cause that passed through both the outside and a process whose log begins later was not ordered by the shared clock at all.
- A checkpoint that rose past the window's start, only for want of earlier logs, took along events that the window before also listed.

**Fix.** In a cycle, an edge that rests on stamps now follows those of its causes that are settled. The edge of the event that came first by the shared clock is narrowed first, so on one machine no true cause is left out.
On one machine, a log's first checkpoint and a run-up's messages to and from a process before its log begins count as crossings to the outside. `pull` takes the plan with 5 s more whenever the two plans disagree on what rises into the window.

**Test.** In `internal/pairing`: `TestARaisePassesThroughALateLogThoughAnEffectHasAnEarlierStamp`, `TestARaisePassesThroughALateLogTwice`, `TestADeliveryRisesWithItsSendThoughAnEffectHasAnEarlierStamp`, `TestARaisedCheckpointPassesThroughALateLog` and `TestACausePassesThroughTheOutsideAndALateLog`. In `internal/query/inspect`: `TestAnEventDoesNotRiseIntoAWindowForWantOfEarlierLogs`.

**Cost.** Pairing the tester's two windows takes about 50 ms each, as before, and gives 1 % and 6 % more raises. A window that had no raises may now have some, and `pull` then decodes its logs twice more. A window's run-up can be an epoch longer, if a checkpoint would otherwise rise past its start.

**Checked.** Pairing was run again on the stored window's recorded stamps. The read now gets the stamp that it has in a window which holds the third process's events. In 3,000 random histories of five processes on one machine, with tags and logs that begin at different times, 427 had an inversion before, and none has now. [Between machines](N-order-through-events-before-the-run-up.md) the bug is open. A tester of the fix passed one counter among nine real processes on skewed hosts of one machine, with tags and through a client, and pulled touching windows that were cut within 1 ms of checkpoints. Before the fix, 4 of 40 windows had an inversion. With it, none of those had one, nor any of 50 more whose services and agents were paused. No line was lost or doubled between windows, and all passed `check`. Of those, 23 were replayed whole and in two pulled parts, with the same digests. `TestKnownFaultFirewall` passed, with seed 1.
