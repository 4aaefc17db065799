# SL8: `history -o` hangs after a failed fetch

State: fixed

**Found by** reading the code, and then a fleet.

**How it showed.** After a cut of a minute, or with one chunk lost, `history -o` waited for ever with no request under way.

**Cause.** `earlyFetch.add` removed the chunks that an earlier prefetch had asked for, in place, from the list by which `Writer.fetchNew` releases its claims. After a failed prefetch those chunks stayed claimed, and the write waited for them. SB7, SB11 and SL8 share this cause.

**Fix.** The filter is gone: the draft's claims already keep a chunk from being fetched twice, and let a failed one be asked for again. A source now gets its own copy of the list.

**Test.** `TestAFailedPrefetchHoldsUpNoWrite` in `internal/window`.

**Cost.** None.
