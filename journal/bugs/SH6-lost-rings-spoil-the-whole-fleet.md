# SH6: one host's lost rings break every process

State: fixed

**Found by** a test of the limits.

**How it showed.** An agent died, and its host's rings were deleted before it was back. That cost three seconds of one process, and then all 29 others until the next checkpoint.

**Cause.** Only a summary with `Lost`, or a long silence, had the readers' frames uploaded. With its bookmark intact, the host reported only a hole in each process.

**Fix.** Any new hole is suspected, whatever its cause, and another group's receipts carry it. A host is suspected for that at most once in `fence_after`.

**Test.** `TestAHoleIsSuspectedOnce` in `internal/store/publisher`.

**Cost.** A full ring now brings three checks of its time too, which usually ask for nothing. Checks of the same time are joined, and take at most a fifth of a recorder's time.
