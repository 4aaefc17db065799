# QO3: restored recorders revive a cleared fault

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** All recorders were restored from a backup that was taken while a fault was in force. At its agent's next reload, the cleared fault fired again in a live service. An old `mode set off` came back likewise.

**Cause.** The later orders survived only in the agents' memory.

**First fix.** An agent stores the modes, and the ends of faults, in its data folder. It puts them on its board together with a recorder's notices, and the later of each pair stands.

**Its cost.** One small synced write for each such order. A mode now outlasts recorders that are all emptied, though `reprise mode` no longer lists it.

**What that left.** The recorders still list the old orders, and a host that never heard the later ones obeys those. Agents cannot post orders back, since orders are not signed and any host could then turn recording off everywhere.

**Fix.** Recorders store no fault, and serve a stored mode only once hosts confirm it. The lists come from the hosts' own word; see [orders.md](../orders.md).

**Test.** `TestNoHostObeysTheOrdersOfABackup` in `internal/host/agent`; `TestHostsObeyTheLatestOrderThroughRestores` in `internal/mode`
