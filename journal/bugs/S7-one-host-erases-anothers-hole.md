# S7: one host's summary can erase another host's hole

State: fixed

**How it showed.** A summary of host a reported runs of a process of host b, and b's hole became sealed.

**Cause.** Logs were gathered by process id alone.

**Fix.** A summary that names another host's process is no evidence. Logs are gathered by host, and if two hosts report one id, neither log can be sealed.

**Test.** `TestAHostCannotFillTheHoleOfAnother` in `internal/seal`

**Cost.** None.
