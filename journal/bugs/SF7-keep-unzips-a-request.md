# SF7: `keep` decompresses a request

State: fixed

**Found by** a test of `keep`.
**How it showed.** Two deliveries of a gzipped, signed webhook raced. `keep` exited 1, and blamed what a process had learned before the window.
**Cause.** The file had each request as `find` shows it, so the builds got its decompressed body, with no `Content-Encoding`.
**Fix.** The file also has the bytes as they came, in `encoded_body`, and those are sent. Compressing again would not give the bytes that were signed. So that is done only if the body must name an id that this run made up.
A test of this fix found that a password which is replaced by hand stayed in those bytes (TK7). Refusing an edited file still left the password in one that nobody had tested. So they are encrypted, with the hash of the plain body as their key: an edit makes them unreadable, and the edited body is compressed afresh.
**Test.** `TestABodyCanBeHadAsItWasSent`, `TestACompressedRequestIsSentAsItCame`.
**Cost.** `keep` replays once more the processes that got such a request. A file of 0.8 still sends the plain body.
