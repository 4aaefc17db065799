# KB10, KB11: outside Kubernetes, nothing but the recorders knows which hosts there are

State: partly fixed

**Found by** a review of the limits that the documents admitted.

**How it showed.** Time was sealed without a host that [had yet to enrol](O6-service-on-a-host-that-has-not-enrolled.md), that had left when its agent was stopped, or that restored recorders had forgotten.

**Cause.** `hosts add` is stored on the recorders, so it could not precede their first cut, and a restore took it back.

**Fix.** A cluster's `hosts` in the config are declared in the same change of the roster that closes a cut. They are awaited from the last cut that was stored, and not from the present, since restored recorders close the whole outage at once.

**Test.** `TestAListedHostIsAwaitedFromTheLastStoredCut` in `internal/store/roster`, and `TestRestoredRecordersAwaitTheHostsThatTheirConfigLists` in `internal/store/recorder`.

**Cost.** Time is partial while a listed host is away, until `hosts remove`.

**What is left.** A host that nothing lists, as `TestKnownIssueAHostThatNothingListsIsNotAwaited` shows. No node can tell that run from one without the machine. To have every host leave only by `hosts remove` was tried before, and [stopped all sealing at each scale-down](O7-service-on-a-host-that-has-left.md).
