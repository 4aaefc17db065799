# N: an OTLP export is too large for a collector, and shows no errors

State: fixed

**How it showed.** The file was one request, and a collector accepts 20 MiB: about 90,000 small events. An all-zero trace id, which is invalid, was passed on. An HTTP 500 showed no error. A reply's `order_uncertain` mark was dropped.
**Cause.** The export had been tried only on small windows of calls that succeeded.
**Fix.** One request on each line, of at most 20 MB. A `traceparent` is checked as W3C prescribes. Spans have a status. A reply has the same attributes as its request.
**Test.** `TestEveryRequestFitsACollector`, `TestAReplyKeepsItsMarkOfUncertainOrder` and `TestAServiceWithSecrets` in `internal/query/export`.
**Cost.** A file of several lines must be sent a line at a time.
