# SA4: an opened window lacks a host that it covers

State: fixed

**Found by** a test of the core.

**How it showed.** A host that had left started its service 20 s before its agent. `open` named the host as covered, and `events` and `replay` had nothing of the service.

**Cause.** The epoch's overview had the backlog, and the span's own plan had not. `Fulfils` compared no hosts.

**Fix.** Both read the backlog, a stored plan falls when one arrives, and `Fulfils` compares hosts. See [same-evidence.md](../same-evidence.md).

**Test.** `TestEveryReaderHasTheSameEvidence` in `internal/store/catalog`.

**Cost.** The stored plans of the time that a backlog tells of are made again, or not used.
