# N: `find` missed a stored time that was sought as a number

State: fixed

**Found by** a review of [QK4](QK4-find-misses-a-timestamp-from-psql.md).
**How it showed.** A search for `1935817689120` did not list a row that held that millisecond in binary, and named nothing.
**Cause.** Only a text with a date or a clock was taken for a time.
**Fix.** A Unix time from 2001 to 2096, in seconds or a smaller unit, is sought as a time too. So are the forms of HTTP, `date` and access logs.
**Test.** `TestATimeIsFoundAsANumberOrAsHTTPWritesIt` in `internal/query/protocols`.
**Cost.** An id of ten digits also finds a row whose time is that second.
