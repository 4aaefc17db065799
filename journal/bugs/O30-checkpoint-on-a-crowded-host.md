# O30: a checkpoint on a crowded host stops a service for over 2 ms

State: open

**Found by** a review of the journal.
**How it showed.** With one spinning process on the service's core, one of its first 81 checkpoints took 3.8 ms. [Fleets have shown up to 36](../large-heaps.md#what-is-left).
**Cause.** No goroutine may run during the stop, and the kernel can take the thread's core within it.
**Tried.** No fix was written. Spreading a host's checkpoints would not help in that run, which had one service. A stop cannot be given up by a thread that is not running, and only a privileged process can raise its priority.
**Why none is possible.** The kernel may take the core of an unprivileged thread at any instruction, for as long as its rivals' turns last. Only that thread could end the stop, and another that ran Go in its place would need a core too. The same turn would stop the service's goroutines outside a checkpoint. To put checkpoints off under pressure makes the stop rarer, but keeps every payload meanwhile, which costs more CPU on a host that has none.
**Test.** `TestKnownIssueACheckpointThatLosesItsCoreStopsAServiceForOver2ms` in `test/conformance`. It holds the thread with `ptrace`, since a rival does so only now and then.
**Cost.** None.
