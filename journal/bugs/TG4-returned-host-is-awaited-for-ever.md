# TG4: a pin awaits a host that has come back

State: fixed

**Found by** a test of the core.

**How it showed.** A host was off for longer than `fence_after`, came back, and declared its loss. `pin list` awaited it for good.

**Cause.** Every absent host was taken for awaited.

**Fix.** One whose machines have all ended, or promised later time, is not. The time itself stays partial, so that a window which accepted its absence can still be pulled.

**Test.** `TestAPinDoesNotAwaitAHostThatHasComeBack` in `internal/store/catalog`.

**Cost.** None.
