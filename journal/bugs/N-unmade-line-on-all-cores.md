# N-unmade-line-on-all-cores: a line that was never printed is shown as printed

State: fixed

**How it showed.** At the messages level, a process was killed after a line was recorded and before its write was made. `events` and `replay --logs` showed the line, and did not mark it. No release had this.
**Cause.** The agent had marked the write `Unmade`, but a window took any later event as proof that it was made after all. On all cores that event can be another thread's.
**Fix.** Such a write is also marked `Concurrent`, and only an event that names it confirms it. The process logs one if the write returns after the agent has stopped waiting.
**Test.** `TestOnAllCoresOnlyAnEventThatNamesAWriteConfirmsIt` in `internal/query/inspect`; `TestADirectWriteIsRecordedFirstAndSettledInPlace` in `internal/shim/live`
**Cost.** The agent does not look in the output's file, as it does for one thread. So a line that was printed just before a kill may be marked `unconfirmed`.
