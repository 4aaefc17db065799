# Faults that replay

A fault has to take effect live, be reproduced by a replay that has no plan, mean the same in a rerun, and end even if everything
that started it is dead. All figures here are from one shared, busy machine.

## A fault is an answer

| Option | Why not, or why |
|---|---|
| A proxy, or `tc` and `iptables` | Needs root or a hop, cannot see one gRPC call inside TLS, and leaves no event. |
| Log that a plan arrived, and evaluate it again in replay | The plan would be in Go's memory, and every replay would depend on the matcher never changing. |
| **The driver answers the question in hand with a record of kind Fault** | Chosen. The effect is the record's `Result`, so the tape driver needed no change at all. |

Two kinds did not fit at first. A slow sync has two events, Pending and its collection. Answering the first with EINTR would have
broken callers of the raw `fdatasync`, as bbolt is, so the fault is the second, carrying the call's real result. A pause that simply slept
before returning would give the process a stale clock, and its timers would then wait their whole time again; so a pause is two events, and the
second tells the time.

## The receiver judges

Only the receiver can hold one RPC message without the rest of its connection, and only it is recorded when the sender is outside. It must
then know the sender's names. Hashes would be 8 bytes, but a glob cannot match a hash, and resolving globs when a fault is applied would
miss processes that start later. So the hello carries the name and the service: 21 more bytes for `booking-us-1`, once for each
direction of a connection. A datagram, which has a hello of its own, carries them only while a fault is in force.

The price is that `nth` counts in each process. One count for a fleet would need a round trip on the path of a message.

It once counted in each *life*, so an error aimed at a ledger's third call came again after every restart. Sparing later lives, as a crash does, would have needed no
state, but then a restart before the nth call would mean that it never fires. So the counts pass from life to life. Live they are a small file in the host folder, named for the process,
read at its start and written before the process has each answer that was counted, up to the nth. In a rerun a life takes them from the one before as it starts.

The matcher is one package that neither allocates nor stores a pointer, so the live driver and the rerun's world call the same code.
A process keeps only the rules that could fire in it. With none, a question costs two comparisons. With one, matching three globs
takes 177 ns a message (`BenchmarkArrival`). Probability is a hash of the seed, the process and the count, so a rerun repeats.

## Reaching a process that sleeps

An idle process may sleep until its next checkpoint, a minute away, and a crash must not wait for that.

| Option | Cost |
|---|---|
| Look at the page every 50 ms | 48,000 wake-ups a second for 2,400 processes, faults or none. |
| inotify | 128 instances for each user, by default. |
| A signal from the agent | Needs the same user and pid namespace. |
| **One named pipe that every service watches, edge-triggered, and none reads** | Chosen. One descriptor, and one write wakes them all. |

The plan and each host's receipt travel by the recorders' boards. Across three clusters with links of 40 to 90 ms, `apply` and `clear` each took
0.48 to 0.50 s (three runs of each, 24 processes). Clearing is one time, before which every fault is void, so it needs no list and holds in any order of arrival.

A crash must not fire again in the next life, and a dying process should not have to write anything down. It fires only in a process born
before the fault began. Both times are read from one host's clock, so clock error cannot make it fire twice.

## What was seen

- `go run ./bench faults -processes 24 -windows 10 -inject-every 1500ms`: 60 injected faults of all ten kinds, on top of the schedule's 35 strikes.
  All 10 windows sealed and replayed exactly. The flag is off by default, since the schedule is published.
- One table of effects, as a witness program sees them, passes both live and in reruns of a calm window.
- In a rerun, delaying all that a hashicorp/raft leader sends by 5 s moved the lead to another process in the next term. By 5 ms, it did not.

## Wrong guesses

- **That two recorded processes always find each other.** In 1 of 15 small fleets a delay `from: booking-1` missed one TCP connection, whose round trips took 0.2 ms across a
  2 ms link: it was untagged. It was the first dial, made as the listener opened. The client had looked for an entry, found none, and by the time it connected the port was open. That
  connection would have been outside for life. A dial now looks again after connecting, and starts over if an entry has appeared. The race is too narrow
  to provoke at will, so the cause is inferred and the fix has no test of its own.
- **That delaying Larkspur's notices by 600 ms would leave no near misses.** There were 5, beside 27 double bookings. A margin counts from when the
  notice came, so the near misses had only moved later. The test now requires exactly that of each one.
- **That a dropped call could simply hang.** A caller with no deadline would then outlive the fault. The verdict now says how long it may hang.
