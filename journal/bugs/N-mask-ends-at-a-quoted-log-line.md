# N: `export --mask` lets out a value from a line that looks like a log record

State: fixed

**How it showed.** A program printed `note="first`, `note=[first` or `{ID:1 Note:first`, and the value went on in a line that began with a date and a time. An export with `--mask note` had that line in the clear.
**Cause.** `mask.Stream` stopped hiding at the start of a log record, even while a quote or a bracket was open, and did not look at those that opened before the name. The fuzz test had no value with a log line in it.
**Fix.** Hiding goes on while any quote or bracket of the record is open, with no limit of length. A write of whole lines may be one record, so it is hidden to its end unless the value was quoted. A value that is still open 256 writes after a checkpoint, which is as far as the export holds writes back, makes it start again and withhold that output. The fuzz test has seven such forms. A bare value whose next line is written separately, or through a buffer, and looks like a record cannot be told from a record by any reader.
**Test.** `TestALogLineInsideAQuotedValueIsHidden`, `TestALogLineInsideABracketedValueIsHidden`, `TestALogLineInTheSameWriteAsABareValueIsHidden`, `TestAStrayQuoteOrBracketInAnEarlierRecordHidesNothing` and `FuzzASecretInAnyEncodingCutAnywhere` in `internal/query/export/mask`; `TestAValueThatGoesOnLongAfterACheckpointIsWithheld` in `internal/query/export`
**Cost.** Reasoned: a quote or bracket that never closes, in a line that holds a masked name and cannot be parsed, hides the rest of that output, and may make the export replay twice. Such a line also hides the other lines of its write.
**Checked.** Twelve kinds of log, buffered and not, were exported from the command line, and no secret got out. A value of 6,000 writes across checkpoints started the second pass in all three formats, with `--about` too. Several ordinary lines [hid all later output](N-mask-hides-all-later-output.md).
