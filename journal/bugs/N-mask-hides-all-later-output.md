# N: `export --mask` withholds all output after one ordinary line

State: fixed

**How it showed.** With `--mask password`, 41 of 3,000 unrelated lines of a buffered JSON log were exported, and 1 of 3,000 after the line `Get "http://a/?password=x==": refused`.
**Cause.** Since [quotes and brackets hide until they close](N-mask-ends-at-a-quoted-log-line.md), a wrong count never ended. A line that was cut into two writes was counted and not parsed, so a bracket inside a string counted. A closing quote after `=` or `:` was taken for an opening one. Other records in the same write were counted too.
**Fix.** A line that came in pieces is read again once it is whole, up to 64 KiB, so the state after it does not depend on the cuts. The byte after a doubtful quote decides what it is. A new record clears the count when nothing is open. A value whose bracket closes just at the end of the held writes, and which goes on in indented lines, now starts the second pass too. A line that really leaves a quote or a bracket open still hides the rest, since it cannot be told from a long value.
**Test.** `TestAnOrdinaryRecordHidesNoLaterOneWhereverItIsCut`, `TestAValueAfterAQuotedPromptIsHidden` and `TestAValueOutlastsACheckpointWhileItsLinesAreIndented` in `internal/query/export/mask`
**Cost.** A cut line is scanned twice. Measured: those logs now keep 2,976 to 3,000 of their lines, and no secret. A quote that follows a letter or a digit and comes before white space or a separator is no longer taken to open a value.
**Checked.** By running 17 forms of quoting against the code before and after this fix, and the fuzz test. [Values with doubtful quotes got out](N-mask-ends-at-an-inner-quote.md), which is fixed; that also undid the last sentence of the cost.
