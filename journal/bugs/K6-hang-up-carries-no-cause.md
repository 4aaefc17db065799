# K6: a hang-up carries no cause

State: fixed

**How it showed.** The effect of a close was stored before it, and `why` called the two concurrent. Later, the same order after a kill.
**Cause.** Only writes had tags, and a process that is killed sends nothing.
**Fix.** A close, a shutdown or an exit sends its time to the peer first, and the read that finds the end is stamped after it. Where no such message came, the two ends are [paired afterwards](S2-delivery-before-send-without-tags.md), and the call that finds the stream ended or reset is stamped after the other end's shutdown, close or exit. Something between the two can end a stream as well, so `why` says `unknown`. A connection that never had a tag and cannot be paired is S2's.
**Test.** `TestAHangUpOrdersItsEffects`, `TestAnUnannouncedEndIsStampedByThePeersClock` and `TestAKilledProcessIsStoredBeforeItsPeerFindsTheEnd` in `test/conformance`; `TestAHangUpIsStoredBeforeTheEndOfItsStream` in `internal/query/inspect`
**Cost.** One more message for each close (reasoned), and that of S2.
**Checked.** A reset from between the two ends, just before a cut, [took events out of the window](N-restamped-event-in-no-window.md). The pairing hid whether a close still sends its time, so that test now reads the stamps as recorded.
