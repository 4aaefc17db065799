# TA1: a pinned window loses its closed start

State: fixed

**Found by** a test of pins.

**How it showed.** Once the time around a pin had expired, its window pulled with an open start.

**Cause.** The look back over the 5 s before a window was skipped if they had expired. But the recorders keep a whole run-up before any time that they keep.

**Fix.** Those seconds count as kept whenever the start is kept on the recorders.

**Test.** `TestAPinnedWindowLooksBackOnceOtherTimeHasExpired` in `internal/store/catalog`.

**Cost.** None.
