# N: time that was sealed after a host left turns partial when the host is replaced

State: open

**How it showed.** Seed 2300436, one of 1,500 of a changing fleet. A host lost its spool, left the roster, lost its spool again and was replaced. Four seconds that had been sealed and pulled were later partial, with that host absent. `pull --accept-absent` should still give them.
**Cause.** Not known.
**Tried.** Nothing yet. To try: find which change of the roster makes that time await the host again.
**Test.** `TestKnownIssueAReplacedHostTakesBackASeal` in `test/simulation`
**Cost.** None.
