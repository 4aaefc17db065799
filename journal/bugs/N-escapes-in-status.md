# N: a host or a service can write to an operator's terminal

State: fixed

**How it showed.** The problem that an agent reports, and the cause of a hole, were printed as they came by `status`, `windows`, `pull` and the commands that refuse a broken window. Escape sequences there can erase or forge lines about other hosts.
**Cause.** Only the text of events was made printable.
**Fix.** Tables, `status`, warnings of holes and every command's error now have control characters blanked. A host's problem is kept to one line.
**Test.** `TestAHostsProblemIsShownOnOneLineWithNoEscape` and `TestAHolesCauseIsShownWithNoEscape` in `internal/cli`
**Cost.** None.
**Checked.** By reading: only tables, `status`, notes and errors are changed. JSON and the output of `replay --logs` do not pass through that code.
