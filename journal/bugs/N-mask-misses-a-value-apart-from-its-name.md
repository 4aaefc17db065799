# N: `export --mask` misses a value that is apart from its name

State: fixed

The mask and its tests are gone: [an export now holds only what is asked for](N-export-leaks-by-default.md). What follows describes 0.5.

**How it showed.** A logged query's arguments got out: `{"sql":"UPDATE u SET password=$1","args":["X"]}`, and the same as `name=value` pairs. So did `msg="bad password" got=X`, `{"columns":["password"],"rows":[["X"]]}`, a log record that followed one which ended in `password:`, a JSON array of bytes, and UTF-16.
**Cause.** Text that mentioned a name hid only its own rest. A new record always ended the hiding, and each number of an array was judged alone.
**Fix.** Beside text that mentions a masked name, the fields of that record with keys such as `args`, `params`, `rows`, `value` or `got` are hidden. A record that ends in a name and a colon hides the next. An array of numbers is read as bytes, and zero bytes inside a name are ignored.
Three kinds of line also hide later writes. A here-document is hidden up to its terminator. A heading of columns hides each line with the shape of a row, until three in a row have another; those three are hidden too unless they are log records. A query with a placeholder hides those of the next eight lines that say `args`, `params` or the like.
A line that ends in a value with no quotes, such as `password = a`, hides every later line until one begins a record: it has a time or a field of its own, or begins with the same word. After a query, lines with a list or `$1` are hidden too. A key such as `value` before the name, in the same write, hides from there on. Names are also found in base32 and behind HTML's numeric entities, and encoded gzip or zstd is always hidden.
**Tried.** What is left has nothing to tie it to a name. `password = a` and then `user=ada` are the same bytes whether the second line is the next record or more of the password, and so are a record that mentions a name and a later one, or another field of the same one, that may hold its value. The only rule that is right for both hides all output after the first masked name; a value in an earlier write than its name, a table that began before the export's range, or a name in an encoding that the mask does not know, needs all output hidden from the start. That is `--no-bodies`, and as the default it would leave a masked export with no logs. A heading in lower case with single spaces is likewise the same bytes as a sentence. More shapes and encodings could be added one at a time, but no list of them is complete, so nothing is left that would close this.
**Test.** `TestAValueBeforeItsNameIsHidden`, `TestABareValueIsHiddenUntilANewRecordWhereverItIsCut`, `TestBase32EntitiesAndCompressedBytesAreHidden`, `TestAValueApartFromItsNameIsHidden`, `TestAValueThatAnEarlierLineAnnouncesIsHiddenWhereverItIsCut`, `TestALineThatAnnouncesNoValueHidesNoLaterOne` and `TestATableOrAHereDocumentOutlastsACheckpoint` in `internal/query/export/mask`; for what is left, `TestKnownIssueTheMaskMissesAValueInALaterWriteOrAnUnknownEncoding`
**Cost.** More is hidden: after a value with no quotes, output that is only sentences stays hidden until a line begins a record. A here-document that never ends hides the rest of its output, and so does a table that goes on for 256 writes after a checkpoint. Time is still linear, measured on five hostile texts at two sizes.
**Checked.** 12,000 lines of prose and code, and 3,000 arrays of random numbers, with no masked name were all kept. Twelve more hostile texts took 7 to 11 times as long at 8 times the size. Of twenty more tables and here-documents, `<<EOF;` and `<<~EOS)` got out, and are now hidden. So are a terminator in lower case such as `<<text_end`, and a row that begins with `time=`. [A socket was masked afresh at each checkpoint](N-mask-forgets-a-socket-at-a-checkpoint.md), which is fixed. Of 22 more shapes in a recorded program, [11 got out](N-mask-shows-a-value-before-its-name.md), and are now hidden. By reading, the two tests whose input gained a field assert what they did, and each case that left the known issue's test is in one that passes.
