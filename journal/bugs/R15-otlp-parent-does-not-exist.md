# R15: an OTLP span hangs beneath one that does not exist

State: fixed

**How it showed.** With `--process`, every span of the server named a parent that was not in the export.

**Cause.** Whenever the peer was recorded, the parent was the id that the client's span would have had.

**Fix.** Deliveries' spans are written last, beneath the sender's span if that was exported, and otherwise beneath the service's own.

**Test.** `TestASpanHangsOnlyBeneathOneThatExists` in `internal/query/export`

**Cost.** Reasoned: an OTLP export holds its deliveries' spans in memory until it ends.

**Checked.** Its case was run again and passed.
