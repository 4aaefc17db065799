# Scratch copies of MongoDB and MySQL

The aim was that a store needs only its protocol and how to restore it. Starting a server in the jail (`jail.Daemon`) and waiting for an answer (`engine.Wire`) are now shared. MongoDB's engine has about 850 lines and MySQL's about 1,000; the rehearsal, the doubts and the timing are the same code for all five stores.

## MongoDB

A command names all the state that it uses, so a connection needs no preamble. A driver's monitoring connections keep their recorded answers.
The server's clock is not set, so TTL indexes are switched off, and what reads the clock is a guess. The copy is one server, so transactions and change streams are refused.
The ids of cursors and upserted documents are the recorded ones, since the service holds those.

## MySQL

| Problem | Options | Chosen |
|---|---|---|
| A statement's id is counted for each connection, and a rerun may pick another connection | Give the recorded id of the twin; or number them afresh | Neither: both can collide with an id that the connection holds. A new statement's id is a hash of its text, so the decoder knows it without seeing the answer. |
| Seeing that a statement waits for a lock | `information_schema.innodb_trx`, or InnoDB's status | The status. The table is cached for 0.1 s, and so would show a wait that has ended. |
| The clock | Intercept it, as for PostgreSQL; or `SET timestamp` | The latter, before each statement. It does not move timeouts, so a wait that lasts until `innodb_lock_wait_timeout` in simulated time is a guess. |
| A dump has no settings | Assume the defaults, or ask | Ask: `settings`. Without it, a new wait or an overlap is a guess. |
| Where an answer ends depends on what the login agreed | Keep that for each connection, or tell from the bytes | From the bytes: an EOF has five, and the OK that replaces it has at least seven. |

The engine's tests pass on MariaDB 10.11 and on MySQL 9.6 (`REPRISE_TEST_MYSQL_BINDIR`). By hand, two recorded replicas with go-sql-driver raced in transactions on MariaDB, amid other bookings, on connections and statements older than the window.
Three delays gave `cured`, `persists` and `caused`, and a build with `FOR UPDATE` gave `cured`; all were confirmed. No test of the suite does that end to end.

## Which writes a backup holds

A snapshot's time is known to some milliseconds, and a busy store always has a write in flight. In an independent test that made all 9 verdicts of one system `inconclusive`, and "use an earlier backup" could never help.
But a backup is of one instant, so it holds a prefix of those writes. Each prefix is rehearsed, up to 12 writes, and only those that give the most recorded answers remain. A write is in doubt only if they disagree about it.
A blocking pop counts as a write only from the push that served it.
