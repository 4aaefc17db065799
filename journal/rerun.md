# How a rerun is simulated

## The problem

After one message is delayed, the logs stop being true: first for its receiver, and within a third of a second for everyone. Something
must then answer the processes' questions, the same way every time, without changing anything that the delay has not reached, and
without passing off a guess as a fact.

## One engine, with the log as its advice

| Option | Why not, or why |
|---|---|
| Replay up to the change, then hand every process to a simulator | Processes that the change never reaches would differ, by the simulator's guesses at timing. A delay of zero could not give the original. |
| Replay and simulation as two modes, chosen for each process | The simulator must take over sockets in mid-stream that it has never seen, and a delay of zero would test only the replay. |
| **One simulated network that carries every byte from the first event, with the log supplying timings while it agrees** | Chosen. |

So the simulated scheduler is always on, and there is no switch to force it. A recorded read happens only if the write that it names
has crossed the simulated network and is at the head of that socket's queue, and its bytes come from there. The log gives what would
otherwise be guessed: how long each step took, and which wakeups came together. A process leaves its log when an input is missing, or
one arrives that the log lacks. Be clear about what a delay of zero proves, then: the network, the order and the bytes, and not the
model that answers a process after it has left. That model is tested by running the conformance programs through it, since they check
their own bytes, and by replaying each derived window.

A checkpoint holds memory and not the kernel's state, which a replay never needs. A rerun does: which descriptor listens where, and how
much of a stream had been read. Each Checkpoint record now lists the open descriptors.

## Outside TLS clients: the design was wrong, in our favour

We had planned to rebuild outside calls from their plain messages, believing that recorded TLS and HTTP/2 bytes cannot drive a server
that has diverged. That needs a second client for every protocol. But a TLS client's bytes depend on the server only through the
handshake, and the server's half of that depends only on its random bytes. So each goroutine remembers the connection that it last read,
`getrandom` is recorded with it, and a rerun gives each connection the random bytes that it had. The keys come out the same.

| Outside client of the conformance suite, with a new connection after the change | Result |
|---|---|
| Recorded bytes, fresh random numbers | `tls: bad record MAC` |
| Recorded bytes, that connection's random numbers | Served: TLS and HTTP/1 in the suite, and Larkspur's HTTPS gateway |

Established connections, HTTP/2 and gRPC among them, needed only manners. A gRPC server hangs up on a client that pings three times
with no reply between, and a burst of recorded input looked like that. Input that followed a write in the recording now waits until the
process has written or gone idle. The price of the shortcut is that a recorded client cannot react: it will not retry a call that now
fails, or grant more flow-control window than it did. That is why all that it does after a different reply is called assumed.

## Speed

Once a process has left its log, each event is a round trip to it. A 12-process Larkspur window of 17 s and 185,000 events, changed
4 s in, on a shared machine at load 50, three runs each, alternating:

| | Wall time | CPU |
|---|---|---|
| Wherever the kernel puts them | 13.1, 13.6, 13.9 s | 10.6-11.0 s |
| The scheduler and all its processes on one processor | 4.4, 4.7, 5.0 s | 5.3-5.9 s |

They take strict turns, so a second processor only adds a wake-up. That is why a worker and its process share a core to this day.
[rerun-speed.md](rerun-speed.md) has the rest, and one amendment to the above: the events before the change are now a plain replay, and the
network carries every byte only from those in flight at the change. A delay of zero tests it from there on.

## What went wrong

- Reads whose writes lay beyond the end of the rerun were taken for bytes in flight at its start, and blocked the stream. The process
  left its log *before* the change, and the rerun told a plausible, false story. Larkspur never showed it, since those tests ran to the
  window's end. A rerun now fails outright if anything departs before the change.
- Empty datagrams had no tag, so they looked like the outside's, and arrived twice: once from the log and once from their sender.
- `diff` first listed every differing line. After any change nearly every line differs, by its timestamp. It now counts those, and
  pairs each client's two replies, the most different first.
- A process that died with its host woke up, since its log looks like an idle one's. Our first fix took a later life of the same name for proof of death, which
  missed one that was never started again. The logs cannot tell, but the summaries can: an idle process's host goes on promising that there is no more. A window now notes when that
  stopped (`vanished`, in its manifest). A rerun leaves such a process out, or refuses if it needs that epoch. To kill it at that time instead would have invented a fact, and resets that nobody saw: an absent host may only be cut off.
- A rerun's own checkpoint may not know the size of an open file. A rerun of that rerun then read the file as zeros, or panicked. It was found by reading.

## A database that is restarted

A service on SQLite was killed and restarted within a rerun, and 381 of its next 393 requests failed with "database disk image is malformed". Live, none had. The lives of one name shared a scratch layer, which had seemed
the truer model. But the next life begins by following its log, and so reads its files as they were live; what it read later came from the rerun.

| Option | |
|---|---|
| Share the layer, and take the next life off its log from its start | Not built. The model would have to answer its whole start-up, and writes through a descriptor from before the window have no file's name |
| Refuse a rerun across such a restart | A service is restarted every few seconds |
| **Each life has its own layer** | Chosen. The state is one that really was. The rerun's earlier writes are gone from it, which is listed as assumed |

We guessed that sharing was the whole cause. Reading found two more ways to the same error, which need no restart: `fstat` gave a file's first recorded size however it had grown, and a page that was read twice was known by its later reading, which may
hold a write that the rerun never makes. With all three put right, none of the 393 failed.
