# TE2: a rerun passes through a cut that outlasts the window

State: fixed

**Found by** a test of the fix for TB5, against the same delay made live.
**How it showed.** A false `absent`, confirmed, where the window ended during the cut.
**Cause.** Cuts were found only from bytes that were read late. Those that are never read in the window showed nothing.
**Fix.** A write that its reader has lacked for 0.5 s as the window ends counts as held for ever. It makes a cut only if nothing later crosses that link.
**Test.** Three rows of `TestALatencyThatTheRecordingDoesNotShowIsAGuess`.
**Cost.** None, since [TF1](TF1-unread-receipt-looks-like-a-cut.md).
