# QR3: the rest of a pin that came late cannot be pulled

State: fixed

**Found by** an independent test of the fixes to pins and retention.

**How it showed.** A restored cluster copied a pin after its start had expired. Its end pulled until `keep_for`, and was then refused as expired.

**Cause.** Such a pin stays `asked`. That stops deletion, but a pull relies only on pins that are `held`.

**Fix.** The cluster also holds the rest, from its horizon on, under the same name. `pin remove` removes both.

**Test.** `TestAClusterThatHasDeletedSomethingStillAdoptsPins` in `internal/store/recorder`.

**Cost.** `pin list` shows that name twice.
