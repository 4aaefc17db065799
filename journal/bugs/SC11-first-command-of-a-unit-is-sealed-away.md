# SC11: the first command of a oneshot unit is sealed away

State: fixed

**Found by** a test of the operator's tools.
**How it showed.** A stock program ran for 20 s as the first of two `ExecStart`, in a sealed window that did not name it.
**Cause.** The manager gives the start of only the latest main process, and that replaced the life's start.
**Fix.** A unit with several commands starts when it became active, and a start that the manager has shown never moves forward.
**Test.** `TestAUnitIsMissingOnlyIfItsMainProcessIsShownToHaveRunUnrecorded` in `internal/platform/systemd`.
**Cost.** None.
