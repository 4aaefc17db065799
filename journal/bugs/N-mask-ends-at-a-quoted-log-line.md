# N: `export --mask` lets out a quoted value from a line that looks like a log record

State: open

**How it showed.** A program printed `note="first`, and the value went on in a line that began with a date and a time. An export with `--mask note` had that line in the clear. This is what remains of [K12](K12-mask-leaks-from-buffered-logs.md).
**Cause.** `mask.Stream` stops hiding at the start of a log record, even while a quote is open, so that one stray quote does not hide all later output.
**Tried.** Nothing yet. Next: go on hiding while a quote is open, up to a bound. `--no-bodies` leaves out all output.
**Test.** `TestKnownIssueALogLineInsideAQuotedValueGetsOut` in `internal/export/mask`
**Cost.** None.
