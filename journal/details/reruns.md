# Reruns, in detail

These are the thresholds and rare cases behind [rerun.md](../../docs/rerun.md) and [keep.md](../../docs/keep.md), as of 0.8.

## When a verdict is inconclusive

- **A guess may have reached the symptom.** [Guesses](../../docs/rerun.md#guesses) spread to the processes that the guesser sends requests to, answers, or shares an outside server with. For `cured` they count until the story is over, and for `absent` until the end.
- **The symptom may only be hidden.** For `cured` and `absent`, the delayed message must arrive, the story's requests must be answered, and no body that cannot be decompressed may hide it. For `cured`, the rerun must also last until the symptom's time plus the delay,
  and the check that raised it, such as an audit or a periodic sweep, must run on the finished story.
- **A control disagrees.** With a delay of 1 µs the rerun must match the recording. With the delay 2 ms shorter and 2 ms longer, it must match the verdict. So it must if outside clients open new connections instead of waiting, proxies pick other replicas, queries take as long as on the copy, early ones are not kept back, unsorted rows come in another order, a time zone that was never read is not UTC, and a slow sync was the disk's doing. With no symptom, it must also hold if a store or a proxy has [a limit that nothing rules out](../../docs/scratch.md#limits-that-nothing-shows).
  For `cured`, it must also hold if an audit that raised the symptom is delayed as much. A request of another method that follows the delayed calls is taken for an audit, unless it is the story's first event, or a control shows that its going first changes what the delayed request prints or replies.
- **The fleet was overloaded:** a process stood still, with work waiting, for three quarters of a second.

A verdict takes one thing for granted about the outside: clients send what they sent, when they did, whatever they are told. All else is recorded, proved by a protocol, answered by a [real copy](../../docs/scratch.md) or [declared](../../docs/scratch.md#declarations). Otherwise it is a guess.
The reason names the conditions that nothing can show: the files that a new build read, that two writes which came within 50 ms of each other would race after a restart too, that no data race under offload went unseen, and [what WAL lacks](../../docs/scratch.md#declarations).

## One story

- The story grows by any process that it calls, and by any request that wrote a row or a key which it reads, or that holds an id of its symptom.
- With `--scratch`, the other replicas of a store's clients are not run. They give their recorded statements, so that the copy can be checked, and has their writes from before the change and their additions to counters. [Only those that bear on the story](stores.md#large-fleets) are made.
- By itself a story can be `cured` or `caused`. It is `inconclusive` where it would be `persists` or `absent`, since a request that was held back may decide that.
- If the history ran on a [worker](../../docs/workers.md), that makes these reruns and those of `explain` too. It keeps the prepared story in memory for the next change, from anyone who has a copy of the window.
  It needs the servers of `--scratch` installed, and is sent each backup once. The command makes the reruns itself, and says why, if a backup has links or a `bindir`, or if the worker fails. So it does with `--local`.

## Explain

With no `--about` it explains the first match, by an id that this shares with requests. It tries up to eight delays of each of at most 48 events of the story, and one delay of each of at most 24 others. No delay is longer than the window lasts after the symptom.
It rules timing out only if it has tried them all, and the symptom surely persisted; in JSON, see `timing_ruled_out`, `untried` and `inconclusive`. It delays an audit too where it must, but tries no other two changes at once, so it misses a symptom that needs both.

## Another build

Both binaries must have been built by 0.6 or later, and the old one must have symbols. The new process reads this machine's files, relative to the old one's `$PWD` or else the current folder, and cannot change them. So does the control's, which is the window's own binary. The verdict names them, and one that is newer than the window is a guess.
It has no terminal, sees the addresses that the old process used, finds the names that the old one had looked up, and may register with Consul again. It cannot open a new connection with TLS to an outside server. An outside client's open connection carries on only if it is plain HTTP/1. A build of 0.6 has fresh random seeds in each rerun.

- To show that an audit still runs, a control may repeat its request. Only an outside client's HTTP/1 request can be repeated.
- After `--binary`, calls that were under way fail. An outside client's open connection carries on only if it is HTTP/1 with no client certificate.
- A scoped rerun restores its stores again each time that its scope grows, up to twelve times.

## Guesses

### Databases and other outside servers

With [`--scratch`](../../docs/scratch.md), a real copy of the store answers. Otherwise a server gives its recorded answer, or none to a request like none recorded. A process that would then time out is stopped instead, and listed in `stopped`, so that it never acts on an invented error. A recorded answer is a guess unless all of these hold.

- **It is the same request,** in the same session: its login, its settings, and the earlier statements of its transaction.
- **It is made at the same time,** to within 2 ms and the stalls of its own process; for a delay of under 4 ms, within half of it. So is every earlier write that it may meet. At any other time it may meet a timer, an expiry or another client.
- **Every request that it may meet is on the same side of it,** and those before it are in the same order. Two that overlap are taken to be in their recorded order only if they are sent in it.

| Server | Two requests cannot meet if |
|---|---|
| Redis | They name different keys or channels, or both only read. An expiry is a write. A script, or a command that is not a common one, may touch every key. A plain `SET` always answers `OK`. |
| memcached | They name different keys, or both only read. |
| MongoDB | Both only read, or one is a heartbeat. A view may link any others. |
| PostgreSQL | One names no table. A view or a trigger may link any others. |
| Any other, or one behind TLS | Never. Once a request to it has moved or is gone, every later request from the outside, file that is opened and recorded answer of a store is a guess too, since it may have made them. Its own answers are guesses once a recorded process has changed a file at another time, since it may read that. DNS is exempt. |

Once a write to a store has moved or is gone, all that the outside says later is a guess too, since an unrecorded client may have acted on it. So it is once a connection in an unknown protocol opens or closes at another time.
All the servers of one protocol are taken to share their data, as a primary and its replicas do, even if one has a copy.
A pool can ping and prepare statements with no guess. A connection to PostgreSQL that the recording lacks is one, since the server may be full.

### Proxies and address translation

| Between two recorded processes | In a rerun |
|---|---|
| A firewall, or a translated server's address | The connection is carried, in any protocol, if [its two ends are linked](order.md#connections-with-no-tags). |
| A proxy, or NAT of both addresses, for HTTP or gRPC in the clear | Each request and reply is passed on with its recorded latency, less any pause that belongs to another time, so a caller's timeout and retry really happen. A new request is rewritten like a recorded one for the same method, host and path, ids aside, and goes to the same server. A reply gets the edits that the recorded one got, but for compression, and is passed on in pieces if that was. The proxy hangs up on the server when its client does, and queues nothing. |
| Any other: with TLS, for another protocol, or from one version of HTTP to another | Each side reads what it read in the recording. That is a guess once the change has reached the other. |

These are guesses: which replica gets a new or reordered request, which a control tests; whatever follows a retry or a timeout of the proxy's own in the recording; a stream that began before the checkpoint; a longer wait for a route, more requests at once, or a higher rate, than the recording shows the proxy passing or [its limits](../../docs/scratch.md#declarations) allow; a 5xx or an `UNAVAILABLE` that the recording never has it pass on; an edit that depends on the reply; and a server that gives no reply.
A call of gRPC that finds its server down gets the failure that the recording shows this proxy to give. One that is made while the recording has the way to the proxy cut gets no answer.

### Processes that are not exact

A process that is missing, or at the messages level, for any of the rerun's time is an outside peer. It sends what it sent, which is a guess once it is sent anything else, or at another time.
Its own messages cannot be delayed, its symptoms cannot be cured, and the derived window lists it as missing.
If the story of `--about` is over before that gap begins, the rerun is made again up to the gap, and that gives the verdict. For `cured`, the longer one must have the same story.

### The rest of the model

| | In a rerun | Guessed |
|---|---|---|
| Messages | Are really sent, with the nearest recorded latency. Some are seen up to 1 ms late. Buffers have no limit. | Over 128 kB that stay unread for 25 ms, or less if the buffers' sizes were set; a write to an outside reader that was slow, or was never sent so much; bytes after a connection's tags have ended |
| Timers, retries, new connections | Really happen, in simulated time, [also while a request is delayed](../../docs/faults.md#a-late-request). | |
| A process's speed | It has the pace and the stalls that it had at that time, whatever it is now doing. Assembly takes a millisecond for each megabyte, but a search or a copy takes no time. | Whatever follows, if it spent long in assembly live, or now gives it 4 MB more than its stalls leave time for, or its computations of over 2 ms now add up to more |
| Signals, kills, restarts | Happen at the recorded times. A restart is left out if the last life no longer ends. | A process that ends with no recorded restart; live faults that fired later; a message or a call that a live fault then in force covers |
| Outside clients | Keep to their schedule, TLS included. One that waited for a reply on its connection waits again, for all of it. | Such a wait, unless the client speaks plain HTTP/1; a hang-up before a reply has ended; the requests on a connection that closes early |
| Files and folders | Writes go to a scratch layer, which that process and its next life see. **The rerun ends** where a next life opens a file that was written in place and not mapped. | Bytes that the recording never read; files and names that only one run changed, or that another process shares; a look at another time, unless the recorded looks before and after agree; locks |
| Random numbers | Each goroutine and each request has its own stream, so a request keeps its numbers. | |
| Pipes and socket pairs | New ones carry their bytes. | What an older one gives |
| The machine | Has room, and does not fail. A slow sync stays as slow. | A call that succeeds while the recording has such calls fail, as on a full disk; a read or write while a recorded one waited for 0.5 s |
| DNS | A name leads where the recording has it lead, or where it did when the process last looked it up before the window. | An answer for which neither its time to live, the same answer on both sides, nor an open connection vouches |
| Other system calls | Get the recorded answer to the same question. | All but constants. Child processes and a service's own epoll loop fail. |

A rerun is refused if the change is in the same epoch as a loss that the window does not list, as in windows of 0.5.

## Kept incidents

| Part | What is kept |
|---|---|
| Requests | The story's from the outside, with their times and replies. Other requests are kept only if the symptom needs them. An id that a reply made up is replaced in later requests by the one that the new build makes up. |
| Timing | How long each message between the services took, and each request to a store; an injected drop or error of such a message; and when a background timer fired, if that led to the symptom. |
| Processes | Arguments, addresses, cores, and the environment's variables whose names the binary has. All are kept if the symptom needs more. |
| Files | Those that the services read as they start, from the machine on which `keep` runs, but for the system's and those that the services wrote. Time zones are kept. A build that reads another gets that of the machine on which `test` runs. |
| PostgreSQL | The schema and the roles, with no passwords. The rows that have one of the story's values in an indexed column, or in one by which it looks rows up, and the rows that those refer to. A whole table, if the story's answers need that. |
| Redis | The keys that the story names, or whose names hold its text; and a checksum of each other key's name. |
| Other servers | The story's calls in plain HTTP/1, with their replies. |

A service with no `--binary` is played in one of these ways:

1. If it ran the same executable as a service that has one, it runs on that.
2. Otherwise its recorded replies stand in for it, if all that it did was to answer other services in HTTP. A reply counts only if the service has had the same requests before it, apart from `GET` and `HEAD`.
3. Otherwise the exit code is 6, and the reason names the builds to give.

A build of a service that the recorded fleet had, and that the story does not need, is accepted and not run.

The requests are played at their recorded times, and again with those that overlapped at once. If the race is within 5 ms, they are played at seven more offsets, since an unrelated change could move it. Each request is also played by itself, and its messages, lines and sleeps are timed against the recorded builds'. For each that has moved, another run has that request come as much earlier or later, so that the rivals still meet. The symptom is there if any of those runs shows it.
If it shows only where a request then comes before a reply that it had followed, the exit code is 6. Builds that sleep for random times in the story's work are played with 24 seeds. They pass only if the recorded builds slept at random too, for at least half as long, and showed the symptom with 6 of those seeds.
It is gone only if all of these hold in every run, for 10 s after the story.

- Every request of the story is answered, and no process exits.
- No route answers only with 404, 405 or 5xx. No request is newly redirected, or gets 401, 405 or 415. Of those that succeeded, other than `GET` and `HEAD`, one still does.
- The story still reaches a store, if it did, and its background timer still fires. It leaves no more goroutines and timers under way than the recorded builds did.
- A request that is newly refused is served once some of its rivals are left out.
- The builds need nothing that the file lacks, such as a server, a reply, a key, or rows that a new statement may read. What the recorded builds lacked too does not count.
- No line has the symptom's words in another form, as after a change from text to JSON, and the service that printed it still prints. If you reword the message, change `symptom` in the file.
- Some message or request to a store differs. Failing that, the binary still has the symptom's words, and prints some other line as it did.
