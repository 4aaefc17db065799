# N: a host or a service can write to an operator's terminal

State: fixed

**How it showed.** The problem that an agent reports, and the cause of a hole, were printed as they came by `status`, `windows`, `pull` and the commands that refuse a broken window. Escape sequences there can erase or forge lines about other hosts.
**Cause.** Only the text of events was made printable.
**Fix.** Tables, `status`, warnings of holes and every command's error now have control characters blanked. A host's problem is kept to one line.
**Test.** `TestAHostsProblemIsShownOnOneLineWithNoEscape` and `TestAHolesCauseIsShownWithNoEscape` in `internal/cli`
**Cost.** None.
**Checked.** For a service that printed escape sequences and invalid UTF-8, `replay --logs`, `events` and `--json` gave the same bytes as 0.3.0.
