# N: timers run ahead in a rerun, and jobs go to other workers

State: fixed

**How it showed.** In a queue with two consumers, a delay of 1 µs moved or removed an incident in 30 of 100 reruns, and nothing was listed ([the measure](../rerun-measures.md)). A second after the change the producer was 15 ms ahead of its recording.
**Cause.** A rerun fired each timer at its deadline. Live, each is late by 0.05 ms or more, and a loop that sleeps adds that up.
**Fix.** A Poll stores how long after its deadline it came. In a rerun, a wait with about that deadline ends when the recorded one did. Windows of 0.2 have no lateness, and drift as before.
**Test.** `TestATimerIsAsLateAsItWas` in `internal/rerun/baseline`, and `TestMeasureANegligibleDelay` in `test/fleet`
**Cost.** One or two bytes of log for each wait that times out, in a field that was 0; the layout is unchanged. Reasoned.
