# A farewell is counted twice, or not at all

State: fixed

**How it showed.** By reading, and then in the test below. A host left, began a service, and joined again. If its agent died before its first summary, the host left a second time, and time was sealed without the service. And a host that was fenced before its farewell arrived kept all time partial until `remove_after`.

**Cause.** The recorders acted on a host's latest summary if it was a farewell, however old, and only for a host that was not fenced.

**Fix.** A farewell ends one membership, fenced or not.

**Test.** `TestAFarewellCountsOnceEvenIfTheHostWasFenced` in `internal/store/publisher`

**Cost.** None.
