# N: a scan of a cache misses text that began before it

State: fixed

**How it showed.** A text is split between two reads, over 2 s apart, and a host's scan begins between them. The second read counts as covered, and is no hit. If its segment has no other hit, `history` may leave it out. This was found by reading, and has not been seen in a fleet.
**Cause.** A scan began 2 s before the story's time, and a replay at the segment's checkpoint.
**Fix.** If a stream's first bytes in a scan are an end of the text, their frame does not count as scanned, and so is replayed.
An encoded text has no such ends to compare. So [the scan of all of `--within`](O22-history-stops-at-a-silence.md) begins at the start of that time's first epoch, and its hits count. A hit says when its text's first piece came, and the replay begins there. A replay joins the pieces across segments in which their stream was silent.
**Test.** `TestAScanDoesNotCoverWhatMayCompleteAText` and `TestAHitSaysWhenItsTextBegan` in `internal/host/cache`; `TestAnEncodedTextThatBeganLongBeforeItsEndIsReplayed` in `internal/store/catalog`. The last two replace a test which demanded that one scan know of bytes before its own start.
**Cost.** That of the longer scan. An agent of an earlier release does not say when a text began, so its pieces are joined only within the story's epochs.

**The first epoch.** An encoded text that began before that epoch was still missed. Now a stream's first bytes are tried against each way of cutting the text's encoded forms. If they may be its end, a host does not count them as scanned, and a replay that lacks the earlier bytes names them as unsearched. Fewer than three of the text's bytes do not count as its end: one would begin a sixteenth of all streams by chance. See [stalled-bodies.md](../stalled-bodies.md).
**Test.** `TestAScanDoesNotCoverWhatMayCompleteAnEncodedText`, `TestTheEndOfATextThatBeganBeforeTheSearchIsNamed`.
