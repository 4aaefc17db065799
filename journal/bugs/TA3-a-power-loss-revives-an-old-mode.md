# TA3: a power loss brings back an earlier mode

State: fixed

**Found by** a test of the core under power losses.

**How it showed.** `mode set auto` exited 0, and the site lost power within a second. The earlier `off` then stood again, and the service went unrecorded.

**Cause.** An agent renamed its file of orders without syncing the folder, and confirmed an order before it had stored it. Rebooted recorders then served only the order that the hosts remembered, though they had the later one.

**Fix.** Every small file of an agent is made durable by the function that writes it. An order is obeyed at once, and confirmed once it is stored, or the disk has refused it. A stored order also counts as confirmed if a host obeys one that it replaced.

**Test.** `TestStoredOrdersOutlastAPowerLoss` in `internal/host/agent`, and `TestAHostThatMissedAnOrderDoesNotBringBackTheOneBefore` in `internal/mode`.

**Cost.** `mode set` waits for two syncs on each host.
