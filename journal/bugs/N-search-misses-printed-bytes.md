# N: a search silently misses text in printed bytes, indented base64 and short quoted-printable

State: fixed

**How it showed.** A review gave the scanner an order's id in fifteen everyday forms. These were neither found nor named: a `[]byte` printed with `%v`, `%#v` or `% x`, a JSON array of bytes, `hex.Dump` where the id crosses a line,
base64 whose lines are indented, as in YAML, quoted-printable with no soft line break or with a bare `\n` in one, and a text of four or five bytes alone in base64.
**Cause.** All are valid text, so they counted as covered. The manual listed hexadecimal, base64 and quoted-printable without limits.
**Fix.** The text is spelt as each kind of list, and looked for as that. A hex dump is undone like an escape. A wrapped run may be indented. Unmarked quoted-printable is tried only where it could have hidden the text,
and makes nothing opaque, since `status=200` would otherwise be taken for it.
**A mistake in the fix.** It admitted runs of six letters, which are shorter than base32's quantum of eight, so a search for a text of up to five bytes could panic. Two fleet tests found that; `TestARunShorterThanItsQuantumIsSearched` covers it.
**Test.** `TestTextIsFoundInBytesAsProgramsPrintThem` in `internal/query/decode`.
**Cost.** Seven more passes of `bytes.Index` over text; not measured.
**Compressed bytes.** Raw deflate, Brotli and a block of Snappy have no magic number, so they were missed in a list, and where they parsed as protobuf by chance. Each is now tried on every list of bytes, and on protobuf of up to 128 bytes. A list of over 64 bytes that looks random is named. `TestBytesWithNoMagicNumberAreSearchedInAListOfNumbers` and `TestCompressedBytesThatParseAsProtobufAreSearched` show it.
On a loaded machine, the scan of 1 kB of JSON went from 19 to 26 µs, and of a small protobuf message from 0.7 to 1.2 µs.
