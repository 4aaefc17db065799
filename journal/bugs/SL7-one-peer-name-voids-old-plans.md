# SL7: one peer's name outdates every stored plan

State: fixed

**Found by** reading the code, and then a fleet.

**How it showed.** After `peers add` of an address that nothing had talked to, `open` of older time read 1,000 kB for 115, for good.

**Cause.** The premises of every head had all the names.

**Fix.** A head lists the addresses in its evidence, and its premises have only the names that overlap those. Beyond 512 addresses it lists ranges that hold them. A stored plan is given the present names when it is read.

**Test.** `TestAStoredPlanIsTheOneThatSummariesGiveOrIsNotUsed` in `internal/store/catalog`.

**Cost.** A head is up to a few kB larger.
