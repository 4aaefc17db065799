# SF7: `keep` decompresses a request

State: open

**Found by** a test of `keep`.
**How it showed.** Two deliveries of a gzipped, signed webhook raced. `keep` exited 1, and blamed what a process had learned before the window.
**Cause.** The file has each request as `find` shows it, so the builds get its decompressed body, with no `Content-Encoding`.
**Not yet tried.** Compressing it again would not give the bytes that were signed. The file needs the recorded ones.
**Test.** `test/known/testdata/SF7-keep-unzips-a-request.py`.
