# `pull` refused time that `windows` called sealed

State: fixed

**Found by** `TestHarshStorm`, once in five runs of one seed.

**How it showed.** `windows` listed 0.74 s as sealed, and `pull` refused it as partial, with a host absent that had been fenced then and had returned.

**Cause.** The seal was true. The host reported the image that its process had to start from 10.7 s after the span, and a pull first reads 10 s ahead.
It reads on for a host that is *awaited*, but a fenced host's wait is shown as an absence, and that had ended with its first promise.

**Three more** came out once the seeded test had late images and a fence.

| Sealed time was refused, or left open, if | Because |
|---|---|
| A host reported an image late, and was removed at any later time | The removal gave up on all that was pending where the reader had stopped, so the image was called lost |
| A host was removed before it had been fenced | Its membership then ends where it began, so every cut took it for gone, and none read its later exchanges |
| A host ended soon after another's long silence | A probe passed over its last summaries before it was awaited. The recorder's verdict then differed from the client's, and no seal was stored. |

**Fix.** [Reading ahead](../reading-ahead.md).

**Test.** `TestWhatIsCalledSealedIsPulledAndClosed` in `internal/store/catalog`. Before the fix, all of its first six seeds failed. After it, 150 passed.
