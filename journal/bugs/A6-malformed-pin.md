# A6: one malformed pin stops every sweep and pin

State: fixed

**How it showed.** After a client stored `x` as a pin, retention and `pin add` failed for good.
**Cause.** Recorders took any text as a pin, readers failed on it, and pins are never deleted.
**Fix.** Recorders take only a well-formed pin whose turn leaves room for a higher one. Readers pass over one that is already stored. A client may no longer call `Has`, with which it could delay deletion.
**Test.** `TestAMalformedPinStopsNoOther` in `catalog`, `TestWhatWouldMisleadReadersIsRefused` in `recorder`
**Cost.** None.
**Checked.** By reading, and 30 runs of its tests. A client could still pin all time, which is [now refused](N-client-pins-all-time.md).
