# K25: Delve reads a window's binary outside the sandbox

State: open

**How it showed.** By reading. `state`, `step`, `ui` and `debug` have Delve parse the binary and the memory of a window in the command's own process, and a window carries no signature. No exploit is known.

**Cause.** Only the replayed process is in the sandbox.

**Tried.** Nothing yet. `inspect/core` would have to run in a sandboxed child, with the core and the binary as descriptors and a wider list of system calls than a replay has.

**Test.** `TestKnownIssueK25DelveReadsAWindowOutsideTheSandbox` in `internal/inspect`

**Cost.** None.
