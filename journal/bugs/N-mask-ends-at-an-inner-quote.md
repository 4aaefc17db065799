# N: `export --mask` shows the later lines of a value that has quotes inside it

State: fixed

**How it showed.** With `--mask password`, the lines after `password="say "hi" to`, `password = r"` or `error "bad password="` got out, if each was written separately. No release had this.
**Cause.** The fix for [hiding too much](N-mask-hides-all-later-output.md) passed over any quote between a letter and white space. It also took a quote before white space to end the string around the name, though it may begin the value.
**Fix.** Only a quote after a digit is passed over, and after the name only if one came before it. A quote that may begin the value hides everything up to the next log record.
**Test.** `TestAValueWithDoubtfulQuotesIsHiddenToItsEnd` in `internal/query/export/mask`
**Cost.** Reasoned: after a line such as `prompt "Enter password:" shown`, output whose lines do not begin as log records is withheld to its end. If that quote did begin a value, a line of it that looks like a log record is shown, as for a bare value.
