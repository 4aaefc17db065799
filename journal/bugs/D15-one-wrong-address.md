# D15: one wrong address spoils every window

State: fixed

**How it showed.** For ten seconds a `via` led to another cluster's recorder. Every window was then partial for good.
**Cause.** No call named its recorder, and all recorders share a certificate. The foreign manifest was merged into one that only grows.
**Fix.** Every call names its fleet, cluster and recorder in headers, and a recorder refuses one that is not for it with an error that names both. A manifest of another cluster is never merged. A notice needs no headers, since the board is the whole fleet's. Manifests that 0.1 has already spoiled are not repaired.
**Test.** `TestACallForAnotherClusterIsRefused` in `recorder`, `TestAnotherClustersManifestIsNotMerged` in `catalog`
**Cost.** Protocol: about 150 bytes a call, and nodes of 0.1 are refused, so all nodes are upgraded together (reasoned).
**Checked.** By reading, its case, and 30 runs of its tests on a loaded machine. Nothing was found.
