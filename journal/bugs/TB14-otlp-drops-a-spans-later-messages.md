# TB14: OTLP drops a span's later messages

State: fixed

**Found by** a test of the clients.
**How it showed.** With `--raw --about`, the rows of a COPY and a stream's later replies were counted, and were not in the file.
**Cause.** A span has one request and one reply, and any other was dropped.
**Fix.** Any other with something to show is an instant beneath the span.
**Test.** `TestEveryMessageOfASpanIsInItsExport`.
**Cost.** A raw export has one more span for each side of a gRPC call.
