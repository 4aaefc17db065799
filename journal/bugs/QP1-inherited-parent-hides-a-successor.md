# QP1: an inherited `REPRISE_PARENT` hides a successor

State: fixed

**Found by** an independent test of the fixes to seals and membership.

**How it showed.** A recorded supervisor, `freight`, started a recorded `booking --data /var/lib/freight`, which restarted through a child. Later time was sealed without that child.

**Cause.** The worker was given `REPRISE_PARENT` and handed it on, so its child claimed the supervisor, which lived. Before the fix of [O12](O12-successor-resets-its-limits.md), that took a supervisor and a worker of one program.

**Fix.** A recorded process drops the variable from its environment, as it does `REPRISE_HOST`.

**Test.** `TestASuccessorClaimsItsParentAndNotAnEarlierAncestor` in `test/conformance`.

**Cost.** Services must be built again.
