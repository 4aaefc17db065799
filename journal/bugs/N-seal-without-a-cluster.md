# N: a recorder with an old config seals time without a new cluster

State: fixed

**How it showed.** A client that had the new config asked a recorder that did not. The recorder judged the whole range without the new cluster, holes included, and every reader believed its seal.
**Cause.** The check of D2 applied to clients, and since S6 it is recorders that store seals.
**Fix.** A recorder refuses to judge for a caller that lists a cluster which its own config lacks. Callers must already list every cluster that it has heard from.
**Test.** `TestARecorderWhoseConfigLacksAClusterSealsNothing` in `catalog`
**Cost.** None.
