# SL1: a unit with `LogLevelMax` is sealed away

State: fixed

**Found by** a reading of the code, and then a test.
**How it showed.** A stock unit ran for 8 s while the agent was stopped, and the window did not name it.
**Cause.** That setting also drops the manager's messages about the unit, and the journal's silence was believed.
**Fix.** Such a unit is in doubt whenever the manager does not show it unchanged. So is every unit if the manager's own level hides those messages.
**Test.** `TestAUnitIsMissingOnlyIfItsMainProcessIsShownToHaveRunUnrecorded` in `internal/platform/systemd`.
**Cost.** Three more runs of `systemctl` every 10 s. A quiet unit that is not loaded is named in every window.
