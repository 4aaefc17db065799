# N-body-listed-before-its-text-was-sent: find lists a body's delivery before the part that sent its text

State: fixed

**How it showed.** With server-sent events, `find` listed a delivery up to 270 ms before the send that held its text. Only `ended_at` hinted at that.
**Cause.** A body that ends within 250 ms is listed whole, at its head, and each end decides that by itself. A send could precede the output or the delivery that caused its text in the same way.
**Fix.** A whole body remembers which parts hold the text. If its head would be listed before a result whose text passed earlier, those parts are listed instead, each at its write or read (`inspect/carriers.go`). So the results of `find` and `history` are in the order in which the text passed. Always listing parts would cut most large or HTTP/2 messages from their links.
**Test.** `TestABodyIsNotListedBeforeWhatItsTextFollowed` in `internal/query/inspect`
**Cost.** A result that is taken apart has `begun_at` in place of its other links, even if the result that came between is unrelated (reasoned).
**Checked.** On the same three windows of streams under injected delays, `find` listed four deliveries before their sends without the fix, and none with it. Chunked, gzip and fixed-length bodies with the text across two writes were then tried, and [a range missed some](N-range-misses-a-later-part.md).
