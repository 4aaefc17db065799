# TC1: agents ignore a new `keep_for`

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** After it was changed, hosts' caches went by the old value until their agents were restarted.

**Cause.** Only recorders were taken to go by it, so an agent did not reload for it.

**Fix.** Every node reloads for it.

**Test.** `TestARunningNodeTakesUpTheChangesThatConcernIt` in `internal/cli`.

**Cost.** Agents start again when it changes.
