# QP6: a recorded successor's helper breaks all time

State: fixed

**Found by** an independent test of the fixes to seals and membership.

**How it showed.** A service restarted through `sh -c`, and its successor was recorded. That kept a helper which was built for recording. Time was broken, though the helper's parent lived.

**Cause.** As in [QP1](QP1-inherited-parent-hides-a-successor.md), the successor handed on its `REPRISE_PARENT`. So the helper claimed the first generation, which had ended.

**Fix.** That of QP1.

**Test.** `TestASuccessorClaimsItsParentAndNotAnEarlierAncestor` in `test/conformance`.

**Cost.** Services must be built again.
