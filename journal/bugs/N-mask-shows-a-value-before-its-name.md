# N: `export --mask` shows a value on a line before its name, and gzip after a path

State: fixed

**How it showed.** Found by a review of the fix for [a value apart from its name](N-mask-misses-a-value-apart-from-its-name.md). A recorded program said 22 secrets, and 11 were in the masked export: `value: x` on the line before `name: password` in one write, as YAML and indented JSON have it; `value = x`, `'value': 'x'`, `new_value=x` and `NewValue:x` before a name; `?value=x&key=password`; the line after `password: abc)`; and gzip in base64 after `/state/` or `session_`, or printed with `%q`.
**Cause.** A key such as `value` was sought in one line, in one spelling, and not in a query. Any closing bracket ended a value. Compressed bytes were known only at the start of a run of base64.
**Fix.** Within a write, a record is withheld from such a key on if a later line of it has a masked name. The key may have a prefix, single quotes or spaces, and counts in a query. A closing bracket ends a value only if its line opens one. The start of gzip or zstd counts anywhere in decoded bytes, and behind string or URL escapes it hides its line.
**Test.** `TestAValueBeforeItsNameIsHiddenInOtherShapes`, `TestABracketThatClosesNothingDoesNotEndABareValue` and `TestCompressedBytesAreHiddenBehindAPrefixOrEscapes` in `internal/query/export/mask`
**Cost.** More is hidden. Random base64 is taken for compressed bytes about once in 500 MB (reasoned).
**Checked.** None of the 22 is in the export now.
A second review tried 20 more shapes. Three got out, and are now hidden: a tab before `=`, `NewVal:x`, and `<value>x</value>`. Two with `msg=` or `level=` at the start of a later line still do, since that [begins a record](N-mask-misses-a-value-apart-from-its-name.md).
A third review printed 20 shapes from a recorded program. Seven got out, and are now hidden: a tag with an attribute, a prefix or another spelling (`<value type="string">`, `<ns:value>`, `<val>`, `<NewValue>`), and `DBVal:x`, `QueryArgs:[x]` and `sqlParams:[x]`. The search for such a key takes 1.2 to 2.5 times as long (measured on three texts of 1 MB).
A tester read that change, which only widens the match, and ran the third review's script on a fresh build. None of the 20 got out. No new shape was tried.
