# N: `rerun --faults` did not report the traffic that a fault spares

State: fixed

**Who found it.** A review of the journal.
**How it showed.** By reading. A fault that names a sender cannot fire on input with no tag. `fault apply` refuses it, and a rerun said that nothing differs.
**Fix.** If the recording has such an input that may be from a process which the fault names, that is a guess.
**Test.** `TestAFaultThatNamesASenderSparesItsUntaggedTraffic` in `internal/rerun`
**Cost.** One more reading of the receivers' logs, for such a fault.
