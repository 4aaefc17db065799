# SL4: `open` calls lost time sealed

State: fixed

**Found by** reading the code, and then a fleet with flipped bits.

**How it showed.** `windows` called some time lost and `pull` refused it, but `open` wrote a window that it called sealed and complete.

**Cause.** Only a pull and a listing of spans left out the lost chunks. Every other verdict went by the summaries as they were shipped.

**Fix.** Every verdict leaves them out. The exceptions are a pull that is about to ask for every chunk, and a window that was opened before the loss, which still answers whatever needs no lost chunk. A stored plan stands if only earlier time needs the lost chunks.

**Test.** `TestTimeWhoseChunksAreGoneIsListedAsLost` in `internal/store/catalog`.

**Cost.** None.
