# SG2: `systemd:shop-[!d]*` lists nothing

State: fixed

**Found by** a test against the platforms' documented behaviour.
**How it showed.** Time was sealed while a unit that `systemctl` matches ran unrecorded.
**Cause.** Go's `path.Match` reads `[!d]` and a backslash otherwise than fnmatch does, and a unit had to match both.
**Fix.** The pattern is translated once. One with a class of characters is refused. `reprise-server` is among the units that are never listed.
**Test.** `TestAPatternChoosesWhatSystemctlDoes`.
**Cost.** None.
