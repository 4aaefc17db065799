# SF8: Some classic commands of memcached were not decoded

State: fixed

**Found by** a trial of the stores' ordinary settings and drivers.

**How it showed.** A connection with only `gat`, or a `gets` of 300 keys, was shown as bytes.

**Cause.** The first could not begin a session, and the second needed its line's end within 4 KB.

**Fix.** Both begin one. A line is split only at spaces, since a key may hold other blanks.

**Test.** `TestEveryClassicReadOfMemcachedBeginsASession`.

**Cost.** None.
