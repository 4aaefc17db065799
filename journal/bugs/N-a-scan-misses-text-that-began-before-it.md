# N: a scan of a cache misses text that began before it

State: partly fixed

**How it showed.** A text is split between two reads, over 2 s apart, and a host's scan begins between them. The second read counts as covered, and is no hit. If its segment has no other hit, `history` may leave it out. This was found by reading, and has not been seen in a fleet.
**Cause.** A scan began 2 s before the story's time, and a replay at the segment's checkpoint.
**Fix.** If a stream's first bytes in a scan are an end of the text, their frame does not count as scanned, and so is replayed.
An encoded text has no such ends to compare. So [the scan of all of `--within`](O22-history-stops-at-a-silence.md) begins at the start of that time's first epoch, and its hits count. A hit says when its text's first piece came, and the replay begins there. A replay joins the pieces across segments in which their stream was silent.
**Test.** `TestAScanDoesNotCoverWhatMayCompleteAText` and `TestAHitSaysWhenItsTextBegan` in `internal/host/cache`; `TestAnEncodedTextThatBeganLongBeforeItsEndIsReplayed` in `internal/store/catalog`. The last two replace a test which demanded that one scan know of bytes before its own start.
**Cost.** That of the longer scan. An agent of an earlier release does not say when a text began, so its pieces are joined only within the story's epochs.

**Left.** An encoded text that began before that epoch is missed, with or without a cache. `TestKnownIssueAScanMissesEncodedTextThatBeganBeforeIt` shows that.
