# N: a window that looks back lacks uploaded payloads

State: fixed

**How it showed.** After a host was lost, `pull --accept-absent` succeeded, and `check` and `replay` then called the window damaged: a read had neither its payload nor its write. No release had this bug.
**Cause.** A pull has a second plan, with the segments just before its start, and uses that if stamps rise across the start. Uploaded frames were merged only into the first plan's logs.
**Fix.** They are merged into both.
**Test.** `TestUploadedPayloadsAreInAWindowThatLooksBack` in `internal/query/inspect`.
