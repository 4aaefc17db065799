# Seed 402144: a partial window did not say that it lacked a host of a fenced cluster

State: fixed

**How it showed.** A host joined a cluster after the others had last seen its roster. The cluster was fenced, and a partial window listed only its older host as absent.

**Cause.** The last sighting was taken for the cluster's whole roster.

**Fix.** Such a window also lists the cluster itself as absent (`absent_clusters` in the JSON of `pull`). `--accept-absent` still needs only the known hosts.

**Test.** `TestAWindowLacksAFencedClusterAsAWhole` in `internal/seal`; the seed is kept in `TestSeeds`

**Cost.** None.
