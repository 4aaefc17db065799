# Scratch copies of PostgreSQL and Redis

## The problem

On an open-source hotel application, 0.5 replayed 14 overbookings exactly, and no rerun gave the true outcome: the race was decided in a store, which gave its recorded answers. [Verdicts](rerun-verdicts.md) made those reruns `inconclusive`.
A prototype then got 20 true cures of 20 from a real PostgreSQL, but needed root, a restore by hand, and an order found by trial. It hung on a deadlock, and ran on the real clock.

## The sandbox

| Option | Why not |
|---|---|
| A temporary folder, and a network namespace | A killed rerun leaves the folder. A trigger could still reach a live server's Unix socket. |
| bubblewrap | One more program to install, and the caller needs signals and mounts inside. |
| An overlay straight on the backup | Copying up fails for a file whose owner is not mapped in the user namespace (reasoned). It would lift the limit on size, so it is worth a try for backups that the caller owns. |
| **Chosen:** Reprise itself as the first process of new namespaces, with a tmpfs, and an overlay on that for each run | The store must fit in memory. |

## The clock

The prototype suggested libfaketime, which few machines have. Both servers take their time from `gettimeofday`, so `jail/clock.go` builds a library of under 1 kB whose `gettimeofday` reads a file.
A clock that stands still gave more than `now()`. PostgreSQL compares its timeouts with that clock on each `SIGALRM`, so deadlock detection, `lock_timeout` and `pg_sleep` all run in simulated time, with no model of them.

- The first version woke every waiter every 5 ms of simulated time, or 1 ms in a sleep. That is hundreds of round trips for each wait; its cost alone was not measured. Now a waiter is woken at its own alarm: the session's settings, the command's timeout, or the argument of its `epoll_wait`.
- A backend once spun for ever. It had set a real timer for the last microseconds of a timeout, and did so again each time that it fired. The library's `setitimer` now does nothing.
- Waiters for one row race when it is freed. As in the prototype, they are stopped with `SIGSTOP`, and let go one at a time.

## The state at the change

The prototype restored to the window's start. Restoring to just before the change needs fewer requests, and takes in unrecorded writers and generated values up to then. The clocks' offset is the one that puts a commit of the WAL inside the most recorded ones.
A later commit that no recorded transaction explains makes its tables uncertain, though no recorded answer shows it.

The order of overlapping requests is the prototype's: commits late, reads early and tried again. Writes that still get another answer are swapped, and the rehearsal is repeated.

| Wrong guess | What happened | Now |
|---|---|---|
| Any timestamp that was read within a request's time is its `now()` | A statement that slept for 400 ms took another's clock, and slept 700 ms | Another's answer counts only for a brief write |
| A request to cancel is for the process's waiting statement | With several waiting it cancelled the wrong one; with the row above, 22 of 307 answers differed | The shim keeps the backend's number |
| Only an `INSERT ... RETURNING id` needs its id pinned | One without `RETURNING` took that id first, and the other failed on the key | It is given the values that the others leave free |
| A transaction that is open at the first checkpoint can be refused | One bystander made 12 of 12 reruns go without a copy | Its answers are the recorded ones, and only its tables are uncertain |

The prototype pinned generated values with a trigger. That would also override a value which the statement computes, such as `max(id) + 1`, and hide that race. Setting the sequence, and replacing only a random default, cannot.

A failed check, an unrecorded writer and a key with no known value are one mechanism: a doubt about a table or a key. A request that is on time, after the same writes in the same order, still gets its recorded answer. Any other is a guess.

## Older connections, and TLS

pgx's statements can be found in its heap, but lib/pq's cannot, and nor can a `SET` or an isolation level in the login. So package `shim/preamble` keeps those messages on the heap, where a rerun finds them by a magic number, even in a stripped binary.
TLS keys go another way, since a connection may open and close between two checkpoints: a replay shows them at each write, and they are never logged.

## Results

`go test ./test/verdicts -run AgreeWithLive -truth . -v` compares reruns of 17 races with the same delays applied live. **It has not been run to its end:** on five cores of a machine with a load of about 100, a verdict took 1 to 3 minutes.

| Reruns, amid other traffic | Right | Inconclusive | False |
|---|---|---|---|
| 9 of that test's 68, against the live outcome | 7 | 2 | 0 |
| 16 of 8 races, against the outcome that they are built to have | 13 | 3 | 0 |

Of the first two, one used an idle TLS connection. The other came of a `BLPOP` that hid its key's first value, which is fixed. In the other three, the verdict took a handler's sleep for a background timer.
With no other traffic, a verdict with three controls and both stores took 5.5 to 7.2 s at a load of about 60, restoring included. Requests are made one at a time, so a loaded machine slows a rerun far more than its share of the cores suggests.

In one window of the production profile, with 18 processes, all 919 recorded answers of PostgreSQL and three Redis servers were matched at the first rehearsal. A recorded commit was taken for an unrecorded one, until commits were looked for 20 ms outside their requests, and for 500 ms after a client gave up; the two were not tried apart.
The verdict was `inconclusive` all the same, for a connection between two services that the rerun could not carry.

Following one statement costs a service about 0.3 µs (`BenchmarkStatement` in `shim/preamble`, on the same loaded machine).

## What is next

- Doubts by row. A fleet that has lost a writer's log gets `inconclusive` for that whole table from the first unexplained commit.
- Processes at the messages level have their requests in the log, but count as unrecorded writers.
- A statement that commits by itself runs in one instant. Two `INSERT ... WHERE NOT EXISTS` that both succeeded cannot be rehearsed, and are `inconclusive`. Sending the `Sync` later than the rest would fix that.
- Each run repeats the requests from the restored time to the change, which with a dump or Redis is from the window's start.
- A TLS connection that is idle in the recording shows no keys. The note on the heap could point to them, with the number of the next record kept at each read.
- Not yet tried: `COPY`; Redis behind TLS; any release but PostgreSQL 15 and Redis 7.0; a store of a gigabyte.
- Notifications and subscriptions; a client that verifies the certificate of a new connection; TLS 1.2; tablespaces.
