# TJ1: `pin list` hides that only a copy is left

State: fixed

**Found by** a test of [the copying of pins](../copying-pins.md), which caused it.

**How it showed.** A cluster was rebuilt with its hosts. One sweep later `pin list` showed the pin as held and copied in both clusters.

**Cause.** The rebuilt cluster adopted the pin, and the copy passed as proof that it had the data.

**Fix.** A cluster whose summaries of the pin had to be read from the copy is listed `only as a copy`, under `only_copied` in JSON.

**Test.** `TestAPinOutlivesItsCluster` in `internal/store/catalog`.

**Cost.** None.
