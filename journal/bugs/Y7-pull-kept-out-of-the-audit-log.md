# Y7: a pull can be kept out of the audit log

State: fixed

**How it showed.** A client stored the text of its own future audit entry as a seal, for each microsecond of a short stretch. The recorder took the entry for stored.
**Cause.** An id is the hash of the text alone, a disk keeps the first item with an id, and clients and agents could store any text.
**Fix.** A client can store only the exact text of a pin. An agent can store only its own summaries, and chunks whose ids are hashes under another prefix. None of those can have the id of another kind of item.
**Test.** `TestNobodyCanTakeTheIDOfAnothersItem` in `recorder`
**Cost.** None.
**Checked.** By reading, and 30 runs of its tests on a loaded machine. Nothing was found.
