# N: `export --mask` misses a value that is apart from its name

State: partly fixed

**How it showed.** A logged query's arguments got out: `{"sql":"UPDATE u SET password=$1","args":["X"]}`, and the same as `name=value` pairs. So did `msg="bad password" got=X`, `{"columns":["password"],"rows":[["X"]]}`, a log record that followed one which ended in `password:`, a JSON array of bytes, and UTF-16.
**Cause.** Text that mentioned a name hid only its own rest. A new record always ended the hiding, and each number of an array was judged alone.
**Fix.** Beside text that mentions a masked name, the fields of that record with keys such as `args`, `params`, `rows`, `value` or `got` are hidden. A record that ends in a name and a colon hides the next. An array of numbers is read as bytes, and zero bytes inside a name are ignored.
Three kinds of line also hide later writes. A here-document is hidden up to its terminator. A heading of columns hides each line with the shape of a row, until three in a row have another; those three are hidden too unless they are log records. A query with a placeholder hides those of the next eight lines that say `args`, `params` or the like.
**Tried.** What is left is a value in a later write with nothing to show that it belongs to the name. `password = a` and then `listening` cannot be told from `password = a` and then more of the password. Only hiding all output after the first masked name is always right, and `--no-bodies` does that. So is a table or a here-document that began before the window: its name is not in the export's input. Beside a mention, a field with some other key is shown too, and a heading in lower case with single spaces is taken for a sentence. More encodings can be added one at a time, such as base32, HTML's entities and lists of runes, but never all.
**Test.** `TestAValueApartFromItsNameIsHidden`, `TestAValueThatAnEarlierLineAnnouncesIsHiddenWhereverItIsCut`, `TestALineThatAnnouncesNoValueHidesNoLaterOne` and `TestATableOrAHereDocumentOutlastsACheckpoint` in `internal/export/mask`; for what is left, `TestKnownIssueTheMaskMissesAValueInALaterWriteOrAnUnknownEncoding`
**Cost.** More is hidden. A here-document that never ends hides the rest of its output, and so does a table that goes on for 256 writes after a checkpoint. Time is still linear, measured on five hostile texts at two sizes.
**Checked.** 12,000 lines of prose and code, and 3,000 arrays of random numbers, with no masked name were all kept. Twelve more hostile texts took 7 to 11 times as long at 8 times the size. Of twenty more tables and here-documents, `<<EOF;` and `<<~EOS)` got out, and are now hidden. A terminator in lower case such as `<<text_end`, and a row that begins with `time=`, still get out.
