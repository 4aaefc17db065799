# F6: a rerun kills an idle process early

State: fixed

**How it showed.** A call that was 200 ms late failed, 3 s before the recorded kill.

**Cause.** The kill was put just after the process's last event.

**Fix.** It comes at the recorded exit's time, the last at which the agent knew the process to be alive. For a quiet process, that guess is listed. One that left messages unread stays paused until then.

**Test.** `TestAnIdleProcessIsKilledNoEarlierThanItWas` in `internal/rerun/simkernel`

**Cost.** None.

**Checked.** The case passes, and the test fails with the fix disabled.
