# N: `export --mask` lets out a quoted value from a line that looks like a log record

State: partly fixed

**How it showed.** A program printed `note="first`, and the value went on in a line that began with a date and a time. An export with `--mask note` had that line in the clear. This is what remains of [K12](K12-mask-leaks-from-buffered-logs.md).
**Cause.** `mask.Stream` stops hiding at the start of a log record, even while a quote is open, so that one stray quote does not hide all later output.
**Fix.** A quote that opens just after `=` or `:` hides everything until it closes, up to 1 MiB.
**Test.** `TestALogLineInsideAQuotedValueIsHidden` in `internal/export/mask`; for what is left, `TestKnownIssueALogLineInsideABracketedValueGetsOut` there
**Cost.** A quote there that never closes hides up to 1 MiB of later output.
**Checked.** An export now hides three quoted forms. Such a line still gets out of a value in brackets, such as a printed struct, and of a quote that follows the name with no `=` or `:`. `--no-bodies` leaves out all output.
