# K21: a recorder that is restored with its memory can forget a host

State: open

**How it showed.** A host joins while one recorder is away. Of the two that know, one dies and the other is restored from a snapshot of its disk and its memory. The two that are left close a roster without that host, so time can be sealed without it until its agent or the third recorder is heard.
**Cause.** The note in `--run-dir`, which tells a restart from a rollback, is rolled back too.
**Tried.** No rule on what the two recorders hold can help: it is exactly what they would hold had both merely been down, which must not stop sealing ([the alternatives](../hardening.md)). A witness is needed that no snapshot turns back, such as the hypervisor's generation id. Distrusting the disk whenever the clock steps forward would catch old snapshots only, and would stop sealing after any pause of a machine while one recorder is down. Until then, empty `--run-dir` and restart the recorder before a restored machine is reconnected.
**Test.** `TestKnownIssueARecorderRestoredWithItsMemoryForgetsNoHost` in `recorder` is expected to fail
**Cost.** None.
