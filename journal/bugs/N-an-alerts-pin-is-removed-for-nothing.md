# N: an old alert's pin is removed for a new one that is refused

State: fixed

**Found by** reading `alerts`.

**How it showed.** At `pin_limit`, the oldest pin was removed first. If the new one was then refused, as for the day's allowance, the old time could expire for nothing. While one cluster was cut off, no pin was removed, so the others refused every alert.

**Cause.** The receiver worked out the room by itself, from a listing that failed as a whole.

**Fix.** It asks for the new pin first, and removes old ones only if a recorder refuses it for the limit. It goes by the pins of the clusters that answer.

**Test.** `TestTheOldestAlertGoesOnlyForOneThatIsThenPinned` in `internal/alerts`.

**Cost.** At the limit, each alert is asked for twice.
