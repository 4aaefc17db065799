# N: `export --mask` misses a value that is apart from its name

State: partly fixed

**How it showed.** A logged query's arguments got out: `{"sql":"UPDATE u SET password=$1","args":["X"]}`, and the same as `name=value` pairs. So did `msg="bad password" got=X`, `{"columns":["password"],"rows":[["X"]]}`, a log record that followed one which ended in `password:`, a JSON array of bytes, and UTF-16.
**Cause.** Text that mentioned a name hid only its own rest. A new record always ended the hiding, and each number of an array was judged alone.
**Fix.** Beside text that mentions a masked name, the fields of that record with keys such as `args`, `params`, `rows`, `value` or `got` are hidden. A record that ends in a name and a colon hides the next. An array of numbers is read as bytes, and zero bytes inside a name are ignored.
**Tried.** What is left is a value in a later write, after a line that looked whole: the rows under a table's heading, a here-document, or arguments in a record of their own. `password = a` and then `listening` cannot be told from `password = a` and then more of the password. Only hiding all output after the first masked name is always right, and `--no-bodies` does that. Beside a mention, a field with some other key is shown too. More encodings can be added one at a time, such as base32, HTML's entities and lists of runes, but never all.
**Test.** `TestAValueApartFromItsNameIsHidden` in `internal/export/mask`; for what is left, `TestKnownIssueTheMaskMissesAValueInALaterWriteOrAnUnknownEncoding`
**Cost.** More is hidden. Time is still linear, measured on five hostile texts at two sizes.
