# N: a rerun trusts a read of a view, or of a table that a trigger writes

State: open

**How it shows.** By reasoning, and in a unit test. A read of `free_seats` passes an insert into `bookings`. The names differ, so the recorded answer is trusted, and a verdict can be wrong.
**Cause.** The statements are all that a rerun has of a database. Its schema is not recorded.
**What is caught.** If the recording has the same read twice, with different answers and no write to its table in between, that read is taken to depend on every write.
**Others of the kind.** An UPDATE that succeeded only because another had freed a unique value. A partition whose name does not begin with its parent's. A callback or a file that a server makes long after its request, or from a store's trigger.
**Tried.** Taking every relation that is read and never written for a view, on paper. Every lookup in a table of prices or users would then conflict with every write, and few reruns in a fleet with a database would get a verdict.
**Fix.** A scratch copy of the database.
**Test.** `TestKnownIssueAReadOfAViewIsAGuess` in `internal/rerun/stores`
