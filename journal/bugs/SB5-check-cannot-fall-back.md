# SB5: check cannot fall back

State: fixed

**Found by** a test of the workers.

**How it showed.** With the link between clusters down, `check` exited 1: "the command has shared nothing with the hash".

**Cause.** A task that fell back on its leader's own process looked for shared bytes only in the leader's dealer, and not in the command's.

**Fix.** A dealer asks the one above it (`task.Options.Above`), for its own process and for its workers alike.

**Test.** `TestATaskThatFallsBackOnItsLeaderHasWhatTheCommandShared` in `internal/worker`.

**Cost.** None.
