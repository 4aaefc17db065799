# R4: nothing is searched of an HTTP stream that was opened before the window

State: fixed

**How it showed.** `find`, `history` and `export` exited 0 without an item that passed in the middle of the window.
**Cause.** A part belonged to its message's head, and was dropped if the window lacked that event.
**Fix.** A part brings its own socket, stream and method, and is placed as in Q1.
**Test.** `TestAStreamIsSearchedWhereverItBegan` in `internal/query/inspect`
**Cost.** None.
**Checked.** Its case fails before the fix and passes after it. Server-sent events through a reverse proxy were found at all four ends, each at its own read or write.
