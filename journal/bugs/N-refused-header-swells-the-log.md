# N: a small HTTP/2 frame can fill a ring

State: fixed

**Found by** an independent reading of the hooks.
**How it showed.** At the messages level, a header of 16 kB that repeated one field added 13 MB to the log, in net/http and in x/net.
**Cause.** Every decoded field is shown, so that a search sees refused requests too. Once a header is over the limit the decoder goes on, and each byte can name a long field in its table.
**Fix.** In a header that has been refused, each text of the table is shown once more, and not again (`shim/rpc/plain.go`). Showing none would hide text from a search.
**Test.** `TestRPCHooks` ("a refused header does not swell the log") in `internal/instrument`.
**Cost.** A search counts such a field's copies as one.
