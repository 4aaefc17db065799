# R9: a request's Host, its path beyond 200 bytes and any trailer are not searched

State: fixed

**How it showed.** `find` said that nothing held them.
**Cause.** The head was spelled from the method as the log keeps it, and from a header from which net/http had taken Host. No hook saw trailers.
**Fix.** The head has Host and the whole path. Trailers are shown as metadata, at both ends, in HTTP/1 and HTTP/2.
**Test.** `TestSearchesSeeAllThatWasSaid` in `internal/instrument`
**Cost.** One more line in each head, and a small wrapper on a chunked HTTP/1 reply (reasoned).
**Checked.** Its test fails without the fix, and its case passes. Under `--mask`, a binary trailer in HTTP's spelling (`Details-Bin`) was exported; it is now withheld (`TestABinaryTrailerIsWithheld`).
