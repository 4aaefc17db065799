# Scratch copies, in detail

These are the thresholds and rare cases behind [scratch.md](../../docs/scratch.md), as of 0.8.

## Declarations

| Field | You declare that | It is refused, with exit 1, if the recording shows |
|---|---|---|
| `only_recorded_clients` | The backup has the store as the window begins, and no program but the recorded ones uses it. Redis and a dump need this for any answer that has moved. With WAL it is needed only for advisory locks, `NOWAIT`, `SKIP LOCKED`, the statistics views, sequences that are no column's, and the answers of other outside servers after a write has moved, since they may read the store. Without it, the reason states what WAL cannot show: a client that waits without writing, and [the settings](../../docs/scratch.md#limits-that-nothing-shows). | Another client's commit in the WAL, or a key of Redis that changes with no recorded write |
| `no_expiry` | No client gives these keys of memcached or Redis a time to live, as in `["stock:*"]`. A snapshot makes this needless. | A write with one |
| `settings` | These are MySQL's variables that are not as by default, as in `{transaction_isolation: READ-COMMITTED}`; or PostgreSQL's that are not as in its backup, as in `{lock_timeout: 2s}`. `{}` says that there are none. | |
| `sinks` | Nothing that the services see comes of what these addresses are sent, as with a collector of metrics or traces. Jaeger's agent, on ports 6831 and 6832, needs no entry. | |
| A proxy's `timeout` | This is the shortest timeout in its configuration. | A 504 of its own that came sooner |
| A proxy's `max_connections` | This is the lowest limit in its configuration. | Nothing. If it seems to have queued or refused a request with fewer under way, it is believed only up to that number. |
| A proxy's `no_rate_limit` | It has none. | A 429 of its own |

A proxy's `address` is the one that the services dialled. One that none of them dialled is taken to stand in front of the fleet, and its limits then apply to all the requests from the outside.
Without a declaration, a proxy is known to pass only the waits, the overlaps and the rates that the recording has. To list a proxy also declares that it has no cache that the rerun could meet.
One longer wait of HTTP/1 needs no declaration for `persists` or `caused`: that for a request whose own server raises the symptom, and exchanges nothing else until then. Controls have the proxy give up between every two of the server's timers, once with a 504 and once with a retry, and all must show the symptom.

A control imposes [the limits that nothing shows](../../docs/scratch.md#limits-that-nothing-shows). If a recorded login was told another time zone or date style than the copy has, the backup counts as having no settings. If a proxy answered 429 by itself, any higher rate is a guess.

## What happens

1. The backup is restored. With WAL, that is to a moment just before the change at which no recorded commit is in flight. A dump or a snapshot is taken to be of the window's beginning, or of its file's modification time if that is earlier. If writes to Redis, MongoDB or MySQL were in flight then, the recorded answers decide which of them it holds.
2. The recorded requests from then to the rerun's end are made on a copy, in search of an order that gives the recorded answers.
3. The rerun and each of its controls get a fresh copy. Every process queries it, and leaves its log when an answer differs.

The copy's clock is the rerun's. So `now()`, `pg_sleep`, lock, statement and idle-transaction timeouts, deadlock detection, expiry and blocking commands all follow simulated time.
A request takes as long as it did in the recording, or as others like it did, plus any wait for a lock. Ids, UUIDs and times that an `INSERT` returned are generated again; ids come from the sequence once the table's writes are in another order.
A new row's random values, and a new TLS handshake, differ from one rerun to the next.

A service keeps in memory how each connection was set up: its login's parameters, its settings and its prepared statements, but no password. So the connection may be older than the window. New connections are let in with no password.

## Large fleets

A copy makes one request at a time, so for [one story](../../docs/rerun.md) it makes only those of the store's other clients that may change an answer to the story's processes.

- **PostgreSQL** tells rows apart by the first column of a table's primary key, if that is text, an integer or a UUID, and the statement is on that one table and fixes that column. The table must have no trigger, foreign key, rule, policy, identity column or partitions, and every unique index must have that column. Otherwise every write to the table is made, which takes about 0.3 ms each.
- **Redis** tells keys apart. The increments of a key that is only counted with are put in the order of their recorded answers.

The WAL is read only near the story, but PostgreSQL must replay all that precedes it, on one core. A worker keeps up to four recovered states of each base backup, and later stories go on from the nearest.
A recent base backup is the way to make the first verdict quick.

## memcached

A copy takes the classic text protocol: `get`, `gets`, the commands that store, `delete`, `incr`, `decr` and `touch`, without `noreply`. List each server of a sharded cache.
Here `only_recorded_clients` also declares that the server evicts none of the keys that the window uses, and a recording that shows an eviction contradicts it.

An answer is a guess if its request has moved and comes within 1.1 s of its key's expiry, since memcached counts whole seconds. So is a `cas` of a version that was read before the window, and any answer about an older key after the recording has last shown that key, unless `no_expiry` has it.
A key that is first seen to be absent is known only from then on. So if that first request is under 50 ms early, and does not hold the text of `--about`, it reaches the copy at its recorded time. A control lets it be early, and must agree.
A version that the recording lacks gets an id above 2⁶².

## MongoDB

Give `dump`, the folder that `mongodump` wrote, gzipped or not; or `snapshot`, a copy of the server's data folder that was made while it was stopped or under `db.fsyncLock()`. Either must show the documents as the window begins, and needs `only_recorded_clients`.
The copy is one `mongod`, which tells drivers the recorded replica set's name and members. A new connection logs in with its password, so the backup must hold `admin.system.users`.

Cursors keep their recorded ids, and so do upserted documents while the writes keep their order. A retried write is made once. An answer that has moved is a guess if its collection has a TTL index, or was written with `$currentDate`, `$$NOW` or `$rand`. No copy is used if the window has a transaction, a change stream or TLS.

## MySQL and MariaDB

Give `dump`, the output of `mysqldump`, gzipped or not; or `snapshot`, a copy of the data folder that was made while the server was stopped. Either must show the rows as the window begins, and needs `only_recorded_clients`. Install the same release as the real server's. On MariaDB, stored routines need `snapshot`.
Without `settings`, a new wait for a lock and a transaction that overlaps another are guesses. `now()` and waits for row locks follow simulated time, and a wait that times out is a guess. So is a moved answer about a table that is not InnoDB's, or was written with `uuid()` or `rand()`.

No copy is used if the window has TLS, compression, a cursor, `LOCK TABLES`, `GET_LOCK`, `SLEEP`, XA, `LOAD DATA` or `autocommit=0`. A service must be built by this release, if its connections are older than the window.

## When the verdict is still inconclusive

An answer is a guess if its request has moved or is new, or a write to its table or key has, and any of these holds of that table or key. The reason names the statement.

- The copy did not give a recorded answer about it.
- The WAL shows that an unrecorded program wrote to the table after the restored moment. A dump or Redis cannot show that, and so needs `only_recorded_clients`.
- A transaction that began before the window's first checkpoint wrote to it, or a write to it was in flight at the time of the dump or the snapshot.
- Redis has no snapshot, and no answer shows the key's whole first value. Such a key's answers hold while its writes keep their order, unless they pass an expiry, read the clock or ask about another time. A first `INCR` does not show whether its key was 0 or absent.
- Redis has no snapshot, and the window runs a script that may touch keys which it is not given.
- The table has row security, and the dump does not describe the roles, as that of `pg_dumpall` does.
- Redis has no snapshot, and the key may have expired since an answer last showed it, being older than the window; or its first recorded use is later, and does not show that it exists.

Views, functions, triggers, defaults, policies and foreign keys count as the tables and sequences that they involve. An answer that differs from the recorded one, though nothing about those has moved, is a guess too. A new TLS connection is a guess if its client verifies the server's certificate, and so is the use of an old one that is idle in the recording.
So is a write that now overlaps a statement like `INSERT ... WHERE NOT EXISTS`, or a slow one, which a copy runs in one instant, and a request that moves into a stall of the real store, or out of one. [Some settings and clients are not seen](../../README.md#known-issues).

These are guesses too:

- A request that now comes before the close of a connection from before the window, which may hold a lock that it needs.
- A request that needs more of a pooler's connections than the recording shows it to have.
- A cancel in the middle of a slow statement, and a slow write that now waits for a lock.
- A request for a whole table in the middle of a slow read, and a wait for a lock that with the work after it reaches `statement_timeout`.
- A request that takes the copy 50 ms of work, once other writes precede it. A control tries a smaller change in its work.
- A write that makes Redis or memcached hold over 64 kB more than the recording shows it to, and an item of memcached's of over 1 kB that is larger than any recorded one.
- With no `settings`, and a dump or a base backup that has no `postgresql.conf`: a new wait for a lock, a transaction that is idle for longer, and transactions that overlap on a table. Debian keeps that file in `/etc`, so copy it into the backup.
- A random pick, the order of a set, or the server's own state, also inside `MULTI`, a script, a view or a function.
- A new answer that involves a date or a time, if neither the backup nor a recorded login gives the time zone.
- A new answer that shows, compares or copies a serial which no `INSERT` returned, if the WAL does not give its sequence exactly; or that sorts or compares text, if the copy is from a dump.

No copy is used, and the rerun says why, if the window has `LISTEN`, Redis's subscriptions, functions, `FLUSHDB` or client-side caching, TLS below 1.3, or a connection that breaks during a request. The store then gives its recorded answers.
So does a replica: list only the address that takes the writes.
