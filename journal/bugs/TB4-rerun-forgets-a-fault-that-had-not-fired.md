# TB4: a rerun forgets a fault that had not fired

State: fixed

**Found by** a test of reruns across clusters, against the same delay made live.
**How it showed.** Two clusters were parted for 3 s, in which nothing crossed. With a request 1.5 s late, its call fell within the partition, and failed live. The rerun passed it, and confirmed `absent`.
**Cause.** Only a fault's firings were events. The faults in force were in no window.
**Fix.** A process lists in its own log the rules that a message or a call on a file could yet set off: when that list changes, and after each checkpoint. The record is an empty poll to everything but a rerun. An event that the model makes is a guess if a listed rule covers it. A rule leaves the list when it ends, is cleared, or has had its `nth` match, so the fault that staged an incident spoils no later rerun.
**Tried,** on paper. Rules in the agents' summaries would change the formats of summaries, manifests and stored plans. Rules copied from the audit log would be missing from the archive, and say nothing of counts or of when each host heard. A log reaches every reader, and the process alone knows its count.
Firing the rule in the rerun would give a verdict in place of the guess, but needs each count as of the moment at which the process leaves its log.
**Test.** `TestAMessageThatALiveFaultWouldMeetIsAGuess`, seeded against the live judge; `TestAFaultThatNeverFiredIsInEachSegmentAndMakesAGuess`.
**Cost.** One event of about 100 bytes for each checkpoint, in the processes that a fault concerns. A scoped rerun cannot shorten such a process's run-up while the fault stands. A service that was built with 0.8 lists nothing, and reruns as before.
