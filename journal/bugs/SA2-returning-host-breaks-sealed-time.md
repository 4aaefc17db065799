# SA2: a returning host makes sealed time impossible to pull

State: fixed

**Found by** a test of the core.

**How it showed.** A host came back with a backlog, and another had been cut off in that time. Time that had been sealed and pulled was then refused as broken, even by `--partial`.

**Cause.** The verdict read 10 s beyond the span, and so not the backlog. The summaries that closed the cut had it, and the planner made holes of runs that no verdict knew.

**Fix.** Whoever plans a window reads the backlog of each host that was off the roster in it. What the planner still lacks of a process that no verdict knew is a gap, as is anything under `--partial`. See [same-evidence.md](../same-evidence.md).

**Test.** `TestEveryReaderHasTheSameEvidence` in `internal/store/catalog`.

**Cost.** One more listing, by name, for each such host.
