# TI3: one cluster's Service takes the name from another's

State: fixed

**Found by** a test of the chart.

**How it showed.** Two clusters each had a Service `db.shop`. Once one had deleted its own, the other was an unknown peer, and no time was sealed while it was called.

**Cause.** A withdrawal ended a name in every cluster, and a Service's name has no cluster.

**Fix.** A Service's name is ended only by its own cluster, or by address if that is retired. A fleet that was stopped in this way seals again, and so does its past.

**Test.** `TestOneClustersServiceDoesNotUnnameAnothers` in `internal/seal`.

**Cost.** None.
