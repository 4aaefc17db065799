# N: a rerun shows the recorded outcome of a race that a database decides

State: fixed

**How it showed.** Of 15 delays that changed an incident's outcome through PostgreSQL or Redis, none did in a rerun. The stale answer was one of dozens of assumptions, and a request with no recorded answer hung, so that hundreds of later replies vanished from `diff`.
**Cause.** Every answer of a server was assumed as soon as any request to it had changed order, so the list said nothing of which one mattered.
**Fix.** [Requests are decoded](../rerun-verdicts.md#stores), and only an answer that a moved write may touch is a guess. A verdict that it may have reached is `inconclusive`, and names it. `rerun`, `diff` and the page begin with it, and `diff` stops there.
**Test.** `TestStoresAreTrustedOnlyWhereNoWriteHasChangedSides` in `test/verdicts`, with real servers. It needs `--symptom`, so 0.5 fails it for want of that flag.
