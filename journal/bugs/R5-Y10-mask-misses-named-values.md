# R5, Y10: `export --mask` leaves values in the clear beside their names

State: fixed

**How it showed.** Printed structs and maps, slog groups, values with spaces, names after an escape, bracketed parameters, and JSON in a header, a query or a bytes field all got out.

**Cause.** The mask failed open: patterns replaced the forms that they knew, and everything else passed.

**Fix.** One function finds a masked name behind any escapes, base64 or hexadecimal. A value is replaced exactly only where its end is certain. Elsewhere, all that follows the name is hidden. One row of the old test wanted the word after an unquoted value to be kept, which is the bug with `Bearer TOKEN`; it now wants the words before the name, and the next field of the line.

**Test.** `FuzzASecretInAnyEncodingCutAnywhere`, `TestASecretNeverGetsOut` and `TestEncodedBytesThatHoldAMaskedNameAreHidden` in `internal/query/export/mask`

**Cost.** Reasoned: more is hidden than the value, and a name now matches as a part of a longer one, such as `old_password`.

**Checked.** Two dozen new forms were tried, and several [got out](N-mask-misses-longer-names.md). A name inside one word, as in `PGPASSWORD` or `passwords`, is another name and is not masked. The replaced row is as strict about the secret.
