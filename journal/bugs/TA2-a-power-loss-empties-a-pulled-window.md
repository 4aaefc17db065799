# TA2: a power loss empties a pulled window

State: fixed

**Found by** a test of the core under power loss.
**How it showed.** Ten seconds after a pull exited 0, a power loss left every file empty. The window that it had widened was gone too.
**Cause.** A pull synced nothing. The file system committed the exchange of folders within 5 s, and the files' bytes after 30.
**Fix.** A window is synced before it takes its place, and that place afterwards, for `pull`, `open`, `history` and a download. A lazy window's cache is not, since it can be fetched again.
**Test.** `TestAWindowIsOnTheDiskBeforeItTakesAnothersPlace`.
**Cost.** A pull now waits for its disk. That was not measured.
