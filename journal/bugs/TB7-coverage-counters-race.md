# TB7: a build with `-covermode=count` diverged under offload

State: fixed

**Found by** a test of the ways to build a service.

**How it showed.** Handlers that shared nothing made `replay` exit 4, and blame a data race.

**Cause.** Offloaded goroutines added to the same plain counters on several cores, and lost some counts. In the mode `set`, a service that writes its counters while it runs has the same race.

**Fix.** A binary with such counters is not offloaded. In the mode `atomic` each counter is a gate already.

**Test.** `TestABuildThatCountsItsCoverageStaysSerial` in `test/conformance`.

**Cost.** Its handlers that compute share one core, or take it to the messages level.
