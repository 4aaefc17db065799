# N: `export --mask` misses printed bytes, and names that are spelt as words

State: fixed

**How it showed.** A JSON body with a masked field got out if it was logged as a `[]byte`, with `%v`, `%#v`, `% x` or `hex.Dump`. So did `card number: X`, `card+number=X`, `passwords: [X]`, `PGPASSWORD=X`, `{"attr":"password","value":"X"}`, `field="password" got=X`, a name after an octal escape, and one that spanned two lines of base64.
**Cause.** The mask knew neither those encodings nor those spellings, and took only some keys for labels.
**Fix.** Lists of bytes are decoded and searched, and the lines of a hex dump are withheld. A name may have a space or a dot in it, be in the plural, or end a word of one case if it has eight letters. A key such as `value` is hidden beside any field that holds just a masked name.
**Test.** `TestBytesAsGoPrintsThemAreHidden`, `TestOtherSpellingsOfANameAreFound` and `TestANameThatSpansTwoLinesOfBase64IsFound` in `internal/query/export/mask`
**Cost.** More is hidden. Masking took 1.3 to 1.7 times as long on hostile text, measured once on a busy machine, and is still linear.
**Checked.** About 50 more forms were tried, with coloured output among them. [Some got out](N-mask-misses-a-value-apart-from-its-name.md).
