# O39: a fault with nth fires again after a move or a reboot

State: fixed

**Found by** a review of the limits that the documents admit.
**How it showed.** The next life of the process counts from 0 in its new host folder.
**Cause.** The count is a file in that folder.
**Tried at first.** Nothing in code. Agents could spread the counts, but a machine that dies as the fault fires would still lose its own. To be sure, the service would have to wait for a recorder before each match.
**Fix.** The fault binds only a process that was running when it began, and later lives that find its count. It spares any other, and is then listed as failed; see [orders.md](../orders.md).
**Test.** `TestAnNthFiresOnceOrSaysThatItFailed` in `internal/fault`
