# SE2: a pool that reset its sessions leaked every statement

State: fixed

**Found by** a test of what runs inside a service.

**How it showed.** With pgx, `DISCARD ALL` and queries that differ, the live heap grew by 2.8 kB a query, to 114 MB after 40,000. The stock build's stayed at 1 MB.

**Cause.** A connection's note has two tables: the messages that a rerun needs, and each statement's description. Only the first had a bound, and `DISCARD ALL` emptied only the first.

**Fix.** A statement leaves both together, for a Close, `DISCARD ALL` or `DEALLOCATE`, which was not followed at all. Descriptions, and those that are awaited, have bounds of their own. A note that is abandoned frees what it holds.
In MySQL, a close that came between a prepare and its answer moved the packet that the answer was then written to. That damaged the note, or panicked. The place now moves with it.

**Test.** `TestWhatAConnectionKeepsIsBounded` and `TestACommandMayFollowAPrepareBeforeItsAnswer` in `internal/shim/preamble`.

**Cost.** Beyond 4 MB of descriptions on one connection, a statement's values are decoded without their types.
