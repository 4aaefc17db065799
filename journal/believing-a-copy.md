# What a copy of a store is believed for

## The problem

A scratch copy answered whatever a rerun asked, and its answer was believed unless a short list objected. Seventeen cases held verdicts against the same change made live, and found them false and confirmed. They had two causes.

1. **The copy lacked something, and that was read as absence:** a write between two checkpoints, a key that had expired before its first read, rows that were not kept.
2. **The copy did something else than the real server, and no list named it:** a random default, a view that reads the clock, a scheduled event, a right, a limit, the order of rows, the clock itself.

## The rule

An answer that has moved is a guess unless what decides it is known to be followed.

| Source | Evidence that is asked for |
|---|---|
| Functions of PostgreSQL | The server's own volatility, less a list of those that a copy follows |
| Commands of Redis | The server's flags and tips, by subcommand |
| Functions of MySQL, operators of MongoDB | An allow-list, through views, triggers, defaults and validators |
| A key with no backup | An answer after every client's log has begun, and only for the time that it proves |
| A right | A grant in the backup, or a recorded statement that needed it |
| A limit on connections | The declared or default one, or the recording's peak |
| The store's clock | The range of the window's clocks |

## What was tried

**Doubting every answer that has moved, even in the recorded order of writes.** Rejected by reading. The doubts about a dump's locale and zone would then fall on the delayed request of nearly every story, though the recording shows that very statement on that very data. The check runs in the recorded order only for what more than the data decides.

**Doubting every statement that names an unreturned random column.** Built first, and it failed `TestAScratchCopyDecidesARaceInAStore`: 3 of its 5 true cures became inconclusive. Some of that table's inserts return the token and some do not, and a bystander looks its row up by the one that it got. A client can hold a random id only by having read it, and the rehearsal checks that read. So a lookup by equality is believed, and all 5 came back. That is not so for a small random number, which a client can name by chance.

**Doubting every LIMIT on a dump.** Built first. It would take the verdict from the usual check before an insert, which has one candidate at most. A plain read is now made again on the copy, with one more row or with its ties, and is a guess only if more come. That is one more query for each such read after other writes.

**Believing the order of a whole answer,** since doubting it would take the verdict from every double booking that is listed. [A control now tries another order](bugs/TF2-dump-breaks-a-tie-otherwise.md), which keeps those.

**Taking the superuser away from a dump's roles,** so that the copy itself refuses. Rejected by reading: a dump has no memberships, so a role that has its rights from a group would fail its recorded requests.

**A control with another clock.** Rejected by reading: it needs two, and they would also change answers that have not moved. A read is instead made again at both ends of the range. Expiry cannot be tried twice, so Redis gets a margin around each deadline that is by another clock.

**Twin copies.** Not built. Both would lack the same things.

## What it costs

No run is added. The suites of `test/verdicts` that use copies keep every verdict that they demand. Verdicts are lost for an earlier first look at a key with no snapshot, a new join in `test`, a kind of statement that the recording lacks on a dump of MySQL, and a write that compares the clock in a fleet whose clocks differ by over 5 ms.

## What is a stated condition

A guess would take the verdict from every fix that uses a new table or command, for a refusal that is rare. So these leave a verdict standing, but not `confirmed`, and its headline names them:

- a right that no recorded statement needed on that table, with a dump of MySQL, or one of PostgreSQL that has neither owners nor grants;
- a command of Redis that the recording lacks, if a client logs in by name;
- that no event is scheduled, if a dump of MySQL was made without `--events` and the scheduler may be on;
- that no third order of a dump's unsorted rows matters.

## What is still believed

- That Redis's ACL allows a command, if no login in the window or the rerun names a user, and that it allows on every key what it does on one. The shim keeps no login, since a password goes with it.
- That a store's clock is within the range of the recorded processes'.
- That a kept story's own statements and scripts have their rows and keys, whatever values a later build gives them.
