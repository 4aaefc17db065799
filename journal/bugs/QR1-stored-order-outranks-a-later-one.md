# QR1: a stored order outranks a later one

State: fixed

**Found by** an independent test of the fixes to stored orders.

**How it showed.** A fleet whose time was 60 s ahead was given `mode set off`, and founded again. `mode set auto` then exited 0, and recording stayed off.

**Cause.** Since the fix of [QO3](QO3-restore-revives-a-cleared-fault.md), agents store orders. The later of two orders stands, and the old ones were dated in the new fleet's future.

**First fix.** An agent that starts deletes the stored orders that are dated over 5 s after the time that its recorders tell.

**Its cost.** An agent with stored orders watches the board only once a recorder has told it the time.

**What that left.** An agent that runs throughout, or starts only once the time has caught up, keeps the old order over one that was given in between. To a host that starts late, the new order looks like one from a backup. Telling them apart needs orders to name their fleet's founding, which has not been tried. Undoing the fix of QO3 would be worse, since cleared faults would fire again.

**Fix.** A command ranks its order above all that any host obeys, and an order that a host hears for the first time outranks those that the recorder lacks; see [orders.md](../orders.md).

**Test.** `TestANewOrderIsRankedAboveAllThatAHostObeys` and `TestAHostObeysANewOrderThatIsDatedBeforeItsOwn` in `internal/host/agent`; `TestAnOrderOutranksAClearingThatIsDatedLater` in `internal/fault`
