# QJ1: a recorder that missed another cluster's change refuses every later config

State: fixed

**Found by** an independent test of the runbook.

**How it showed.** A recorder of one cluster was replaced while the config did not reach another cluster. That one's recorders then refused the current config, with its revocations, until they were restarted.

**Cause.** A recorder allowed one change at a time in every cluster, though it stores only for its own.

**Fix.** It skips to another cluster's list once that cluster's recorders accept it, as a monitor does.

**Test.** `TestARecorderSkipsOnlyAnotherClustersLists` in `internal/cli`.

**Cost.** None.

**`settle`.** It compared only the names in each node's own cluster. So it missed an old list of another cluster, and a changed address, which running nodes refuse. Recorders now report every cluster's names and addresses, and agents those of their own. `TestSettleWaitsForANodeWithAnOldListOfAnotherCluster` in `internal/store/catalog` shows both. A client that reaches the recorders at other addresses must give those under `via` to settle.
