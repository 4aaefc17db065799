# N: a search silently misses a lone WebSocket message that lies across a checkpoint

State: fixed

Such a message is now [named like any binary data that was not decoded](../search-coverage.md): see "a lone message" in `TestTextOnAPlainConnectionIsFoundOrNamed`. What follows describes 0.5.

**How it showed.** Found by a review of [the fix that reads those frames](N-search-misses-framed-messages.md). A client sent one masked message in two parts, 4.5 s apart. `find` said that nothing held its text, and named nothing as not searched. Sent at once, it was found.
**Cause.** Each epoch is searched by itself, so such a message can only be named. A stream was named only if whole frames had shown that it was WebSocket.
**Fix.** A handshake of HTTP/1 now shows that too, for both directions.
**Tried.** It is still missed if the searched epochs hold neither that handshake nor a whole masked or compressed frame in its direction. Two ways to close that were reasoned, and not built. To name every stream that ends within what could be a frame would name those of other binary protocols by chance. Left to try: to carry the frame's mask and length to the next epoch, and check there that it ends with a read.
**Test.** `TestTextOnAPlainConnectionIsFoundOrNamed` in `internal/query/inspect`, which fails without the fix; for what is left, `TestKnownIssueALoneWebSocketMessageAcrossACheckpointIsMissed` there
**Cost.** After a handshake, a stream is named even if what was cut short was plain, and so was searched.
**Checked.** In the window that first showed it, the stream is now named.
A tester's server wrote bytes that were no frames after each of four handshakes, and four streams were named.
