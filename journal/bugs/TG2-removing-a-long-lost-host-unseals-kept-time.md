# TG2: removing a host that was lost long ago unseals kept time for a selection

State: fixed

**Found by** a test of the core.

**How it showed.** A machine had been lost for longer than `keep_for`. One sweep after `hosts remove`, time that had been pulled with `--process` was refused for good.

**Cause.** A host's last summary says what it ran. After its removal that was kept only for a pin.

**Fix.** It expires with the time of the removal. So does a machine's with the time of its restart.

**Test.** `TestTheLastSummaryOfAHostThatHasJustEndedIsKept` in `internal/store/recorder`.

**Cost.** One summary for each, for `keep_for`.
