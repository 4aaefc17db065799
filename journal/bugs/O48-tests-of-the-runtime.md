# O48: some of the Go runtime's own tests fail when recorded

State: fixed

**Found by** a review of the journal.
**How it showed.** Of 469, 16 misbehave and 5 diverge, [as before](../go-suite.md). Three had not been looked into.
**Evidence.** They were run again, and none shows a bug that a service could meet.

| Tests | Why |
|---|---|
| `TestCPUStats`, `TestReadMetricsConsistency` | They want idle time, which a busy program has only on its other processors. One that sleeps gets it: `TestTheRuntimeCountsItsIdleTime` in `test/conformance`. |
| `TestSchedPauseMetrics` | It wants `GOMAXPROCS` to stop the world. On one core that call only notes the number. Its other cases pass. |
| Six of `TestDebugCall`, and `TestLockOSThreadNesting` when others follow it | They read the runtime's private record of a locked thread. |
| `TestSizeof`, `TestGcPacer` | They check the size of a goroutine's structure and the pacer's figures, which the shim changes. |
| `TestSchedLocalQueueEmpty`, `TestParallelRWMutexReaders` | They spin within the runtime's internals, which are never preempted. |
| `TestProfBufWakeup` | It waits for a goroutine of the runtime to have the state `syscall`. The shim parks it instead. |
| `TestSignalM`, and the other four that diverge | They call the runtime's private system calls, behind the port. The replay stops them, and exits 4. |
