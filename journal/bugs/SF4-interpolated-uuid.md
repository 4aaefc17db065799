# SF4: A search missed a UUID that MySQL's driver had escaped

State: fixed

**Found by** a trial of the stores' ordinary settings and drivers.

**How it showed.** With `interpolateParams`, `find` and `history` missed the INSERT of a third of all UUIDs.

**Cause.** The driver escapes seven bytes within `_binary'...'`, and the query was searched as it was sent.

**Fix.** Those escapes are undone in the decoded text.

**Test.** `TestTheBytesThatADriverOfMySQLEscapesAreSpelledAsTheyAre`.

**Cost.** One more search of each query.
