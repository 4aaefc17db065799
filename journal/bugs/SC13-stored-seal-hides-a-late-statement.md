# SC13: a stored seal hides time with no recorded process

State: fixed

**Found by** a test of the operator's tools.

**How it showed.** A script ran for 25 s before its service. Once the seal was stored, windows of that time lost their `between_processes`, and likewise `unwatched` after an outage of the API server.

**Cause.** A stored seal stands for the statement, so nobody read on to the later summary that had it.

**Fix.** A window follows each host until its inventory has stated the span. If the statement is gone, that time is `unwatched`. See [same-evidence.md](../same-evidence.md).

**Test.** `TestEveryReaderHasTheSameEvidence` in `internal/store/catalog`, and `TestTimeWhoseStatementIsGoneIsUnwatched`.

**Cost.** A window in an outage of the platform reads those hosts' summaries up to its end, and keeps only the statements.
