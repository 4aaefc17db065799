# Releases 0.1 to 0.7

These are their notes as published, with what each round of fixes cost. [The release notes](../docs/release-notes.md) have the upgrade steps that still apply.

## 0.7

### What was fixed

- **Sealed time.** A write, close, unlock or rename is recorded before it is made, so a kill or an exit no longer hides a long line or a reply. A kill while a first image is written loses no message or line. A reused port no longer cuts a window short.
- **Seals.** A slow or absent archive, restored recorders, a withdrawn peer and a busy host no longer give a false seal. Time whose data was destroyed is `lost`. A renamed host, or a server that was down, takes back no seal.
- **Membership.** `--service-users` hides no process that may use the host folder or has `LimitRSS` set. A successor that is started through `su` is a hole, and a copied disk never ends its original's boot. An old pin no longer makes a roster grow, a crowded `/dev/shm` delays an agent only once, and seals beyond the latest 1,024 are stored. A proxy's kept connection no longer hides a backend that has not enrolled, nor does a masqueraded one to a host's own address, and an agent's restart makes no ended pod an unknown peer.
- **Sealing goes on** with one host name in two clusters, a site that is rebuilt with its old names, a pod that starts before its agent, and an agent that missed a change of recorders. A prompt `hosts remove` costs other hosts nothing.
- **Storage.** An emptied bucket is filled again, and two machines of one name are both archived. Spools of 0.1 no longer spoil its windows, and a renewed authority voids nothing. Recorders take up a changed `keep_for`, `keep_size`, `pin_limit` or `archive`. `pull` keeps a window that has more of an absent host.
- **Restores and pins.** A restored cluster copies the pins that it lacks, agents remember that faults were cleared and modes changed, and time that a restore destroyed is `lost`. A pin can be narrowed after `keep_for`, and a dead host no longer blocks `--process` patterns then. A slow bucket raises no false alert, and damage that is found after a kill raises one.
- **Recorders.** `windows` calls time lost once a chunk of it has no copy. Suspended recorders catch up with their hosts' time. `--run-dir` has a default. A full disk goes on serving pulls, and keeps cleared faults cleared. `settle` compares every cluster's addresses. A config is taken up only once it has stopped changing, and its revocations apply even if the rest is refused.
- **Access.** A misindented revocation is refused, and pulls after a rebuild are audited. Other users can no longer read what `replay --logs` and `--verdict` write.
- **Services.** On all cores, children, `Setuid`, FIFOs, raw connections and locked threads behave as in stock Go. A service in FIPS mode starts. `Reprise-Tag` survives a proxy's signature, stays out of tunnels and large heads, and is not sent with recording off.
- **The driver.** A write to a peer that has closed makes no hole, nor does a pause in one under `TCP_NOTSENT_LOWAT`. A service at its `GOMEMLIMIT` needs about as much memory as in stock Go. A bad pointer gets `EFAULT` before Linux 5.14 too. A loop in assembly is interrupted under the service's own seccomp filter, if that allows timers. A service with a memory limit starts without waiting for its agent. An exit while a long line waits at a full pipe makes no hole, and a refused HTTP/2 header cannot fill a ring.
- **Faults.** No raw message slips through a fault, a pause ends on time, and a fenced host is named as unreached.
- **Verdicts.** An answer of a store, a scratch copy or the simulated kernel is a guess unless it is shown to hold. `explain` also tries rivals that lack the story's text, and says what it did not try. `--delay` takes the send of a store's operation.
- **Reruns** keep a proxy's edits to replies, and test its queue and a slow disk. Short moves, close swaps, an older session's end, traffic that a fault spares and memory that a data race may have changed are guesses. An audit needs no telling name, and an unchanged gRPC call to a process that is not exact is no guess. `diff` marks what differs with no change too, and `--binary` repeats its events.
- **Scratch copies** no longer get the run-up's writes twice, crash at a new TLS connection, or take a recorded commit for an unrecorded one. They keep a cancel, over TLS too, the order of rows, the time zone, and a query's time after its wait for a lock. An older lock, a pooler's queue, an estimated id, a dump's locale and a moved expiry are guesses. So are a query whose cost has changed, a table's lock during a slow read, and a date in an unknown time zone.
- **Searches.** `history` finds time from before `checkpoint_every` was raised, works within a pin, and never skips `--around`. It and `find` decode a store's traffic across checkpoints, find numbers as people write them, and name only the bytes that they could not decode.
- **Traces** follow work until it ends, or name the process and time at which they stopped. They show a proxy's retries on a lazy window, and join Redis's transactions, pushes, pops and moves.
- **`history`** finds a late retry: it searches all of `--within`, or names what it could not, gaps included. Searches find a stored time by its Unix time, and compressed bytes in a list of numbers. `export` names the Redis commands that were in flight at a checkpoint.
- **`trace`** follows `context.AfterFunc`, and has caveats for a mutex, a second Redis list, a script and a sorted set. `debug` hides a partly dead struct from editors too.
- **Races and links.** `races` lists, as unsure, rivals that came after a store's query or through a queue. A lost tag or a run-up no longer makes a recorded sender `outside`. gRPC that net/http serves is linked. Equal bytes outweigh an estimate of two machines' clocks.
- **Senders.** Equal datagrams from one port on two machines no longer swap senders; one whose tag came from another address is linked by its bytes, or is `unknown`. A late accept, an unread request, a call to oneself and a silent host's call through a relay are not `outside`. Long messages behind NAT are in order, for up to three more passes over a pull's logs. `rerun --faults` lists what a fault may have spared.
- **The page** shows each gap, caveat and inconclusive verdict that the commands give. `step` passes the messages level, and a lazy window gains what was sealed after it was made.
- **Operating.** Nodes take up renewed certificates and every changed setting. Spools of 0.1 ship, and a spool outlasts `keep_for`. The audit log is archived. `pull --partial` does without a lost chunk or a retired cluster, and `pin list` reports a lost pin. A bad port or URL is refused with its line.
- **Waits.** A first UDP `bind` and a TCP close no longer wait. `build` names the packages that generate machine code.

The [known issues](../README.md#known-issues) list the cases of these that remain.

### Upgrading from 0.6

1. Keep in `ca.crt` every authority that the fleet has recorded under, or recorders refuse to start. Quote any list item that holds ` - `, and a revoked client's name that has a space. Revoke a host with such a name by its serial number.
2. Upgrade recorders and clients before agents, since 0.6 refuses the new summaries. Then rebuild the services.
3. Turn on automatic compaction in an etcd that others use too. Recorders no longer compact it. If you restore a recorder's machine with its memory and give no `--run-dir`, delete `/dev/shm/recorders-of-reprise-*` before you restart it. Run `settle` with the nodes' own addresses, and any others under `via`.
4. Under IPVS, run `peers add` for each Service that has unrecorded backends.
5. Run `hosts remove` for dead hosts. `mode set` exits 1 while a host that it names is fenced.
6. Give `reprise record` `--outgrow-after=0s` to keep a busy service exact. By default it now takes all cores, as under an agent.
7. A scratch copy's dump or snapshot is dated at the window's start, or by its file if that is earlier. Copy one with `cp -p`.
8. If another user reads the files of `replay --logs` or `--verdict`, `chmod` them. Their modes are now 0600 and 0640.

### What the fixes cost

- Without `--scratch`, more verdicts are `inconclusive`, as with joins and functions. `explain` makes up to 24 more reruns.
- So are a cure that lets a later request go first, overtaking behind a proxy, and `--fail` behind one. A `diff` that lists anything makes a rerun of its own.
- A service whose live heap is near or over its `GOMEMLIMIT` collects more often, and took up to 60% longer in one test. One with a cgroup limit can make a hole if it reads megabytes before a slow agent has answered.
- A recorder that starts while another cluster is down may delete a sixteenth of `keep_for` later. `status` waits 4 s for a bucket, and RepriseArchiveIsLate fires 15 minutes after one fails. A mode outlasts the loss of every recorder.
- A head of over 3 KiB or 40 fields has no tag, and so no link through a proxy.
- While the bucket cannot be read, a pull that begins before the roster's first host needs `--partial`. A bucket that hangs delays questions about old time by up to 24 s.
- After a machine crashes, an agent that can read no hardware id, as in a container with its own network and no root, needs `hosts remove`. So does an agent of 0.5 or earlier whose first start after the upgrade follows such a crash.
- A translated address must be named if no recorded process has served it within 225 s. Summaries take about 10 bytes more for each untagged connection.
- Time that 0.6 sealed is judged again at each listing unless the archive has it, so `windows` is slower over that time.
- A lowered `keep_for` takes effect within seconds. A fault's seed picks other messages than in 0.6. A service's own `GOMAXPROCS(1)` keeps it on one core. `pull -o` refuses a mount point.
- The backlog of a pause or a cut link [gets time to drain](../docs/exactness.md) on one core, so a real overload at that moment waits longer.
- `history` has the hosts scan all of `--within`, which is 20 minutes by default, and not some seconds. Give a shorter one for speed, or to keep to one story. A search of JSON takes about a third longer, and `export` replays the clients of stores twice.
- Each PostgreSQL execution copies its statement to the cache. `history` replays the processes whose traffic their host cannot decode, and fetches all the logs of its time if it crosses a proxy or a queue.
- A change of its config or certificate restarts a node within its process. A silent host's last 17 minutes of checkpoints are kept until it catches up or is removed. `pin add` can take 30 s, and `audit` exits 1 if the archive cannot be read.
- Datagrams between machines have no tags for a new port's first 2 s. More peers are `unknown` that were called `outside`, and `races` lists more unsure pairs.

## 0.6

### What changed

- Each process has [its own verdict](../docs/windows.md#when-a-span-is-not-sealed-as-a-whole). `pull --partial` fetches what there is of any span, and lists what it lacks. `pull --process` and `windows --process` judge some processes alone. `history` works across holes.
- `history` fetches and replays only the processes of its story, and leaves [a lazy window](../docs/searching.md#lazy-windows). `pull --reads` lets each process replay alone.
- Each host keeps [a cache of payloads](../docs/cache.md), which is searched where it is. When a host is lost, the processes that heard from it stay exact.
- A service that reads or receives a large file [stays exact](../docs/storage.md#bursts).
- A seal is stored before it is reported, and sealed time whose data was destroyed has the new state `lost`. A process that takes no checkpoint [stays exact for longer](../docs/storage.md#checkpoints).
- HTTP and gRPC messages are [linked through NAT and proxies](../docs/links.md), by a header, and faults know their senders there. A message with a recorded peer and no other end is marked `unlinked`.
- A fault that would spare some traffic [is refused, or is recorded as failed](../docs/faults.md#who-sent-it), and one that might says so. A TCP listener no longer waits 1.5 s before it opens.
- A peer that may be recorded is `unknown`, and not `outside`. Outside peers have [their addresses and names](../docs/links.md#peers).
- x/net's HTTP/2 and h2c show messages, and so does grpc-go from v1.56. A library that the hooks do not fit is built without them.
- A process that is overloaded, or uses what cannot be replayed, now records at [the messages level](../docs/exactness.md#the-messages-level) in place of a hole. It takes all cores as soon as handlers that compute delay each other, and `outgrow_after` is 500 ms by default.
- With `offload: true`, goroutines that compute [use other cores, and their process stays exact](../docs/exactness.md#offload).
- `reprise mode set` [turns recording down or off](../docs/runbook.md#recording-less) for a service, a host or the fleet, with no restart.
- Logs and summaries have a new format, with room for more. The stored data and windows of earlier releases still open, and those of 0.1 open again, unchanged. A window of 0.1 cannot be rerun. For an archive of 0.1, run `reprise sign-archive CLUSTER` once.
- `rerun --symptom` gives [a verdict](../docs/rerun.md#verdicts), with controls. Reruns cross NAT and HTTP and gRPC proxies, tell which of a database's recorded answers still hold, and take a process that is not exact for an outside peer.
- `rerun --scratch` queries [sandboxed copies of PostgreSQL and Redis](../docs/scratch.md). A connection that is older than the window needs a rebuilt service, unless it is pgx's or go-redis's, in the clear.
- `reprise trace` shows [all that one request did](../docs/trace.md). The traffic of [stores and queues](../docs/trace.md#stores-and-queues) has methods and is shown in words, so `events` replays a process that calls an outside server, unless given `--no-text`. Searches see through all of `crypto/tls` in rebuilt services.
- `explain` [searches for the delay](../docs/rerun.md#searching-for-the-cause) that cures a symptom. `rerun` can delay a timer, drop or fail one call, and [try another build](../docs/rerun.md#trying-a-fix).
- `export` holds nothing that a service wrote unless asked to. OTLP has the trees of `trace`, and `--about` exports whole requests. Its spans have a status, and a file of over 20 MB is several requests, one on each line.
- A search finds text beneath escapes, base64 and compression, and [names all binary data that it could not decode](../docs/searching.md#what-a-search-covers).
- Files and flags take `7d`, `64Mi`, `10%` and quoted numbers. See [how values are read](../docs/config.md#how-values-are-read).
- Recorders delete nothing within `keep_for`, and nothing that their archive lacks. From 80% full they refuse the host that holds most. `pull` reads the archive for time older than `keep_for`, and `status` lists the archive's gaps. The archive stores chunks in packs, and so keeps up with a large cluster.
- Hosts' clocks are measured against each other, which [orders causes that pass through a client or a database](../docs/order.md). `check` reports proved and estimated order apart. `why` says `concurrent` only where that is proved, and takes `--about`. `pull` refuses an end that it cannot close, and time is sealed up to a second later.

### Upgrading

- Upgrade recorders and clients before agents: earlier ones refuse the new logs and summaries. A recorder cannot go back once it holds them.
- Each agent now uses up to 8 GiB more of its disk, for payloads in encrypted form. Set `cache_size` to change that, or to 0.
- A rebuilt service ignores `REPRISE_KEEP_PAYLOADS`, since the cache lets it replay alone. Remove it, and raise `cache_size` if older windows must be as quick.
- Remove `why --uncertainty`: the uncertainty is now measured. In windows of several hosts from earlier releases it was not, so all their events are `order_uncertain`. A script that matches `check`'s first line should use its exit code.
- Requests to private addresses may have the header `Reprise-Tag`. Let it through any proxy or server that rejects unknown headers. Behind a proxy, a recorded sender is no longer `outside`: name it in a fault's `from`.
- An event's `peer` is the name from `peers add`, if it has one. A script that looks for the peer `outside` should test the field `outside`.
- `keep_size` no longer makes windows expire early: it only limits how much of its disk a recorder fills. If it was deleting data, lower `keep_for` until that much fits in 75% of it, before you upgrade. Load the new [alerts](../deploy/prometheus/rules.yaml).
- `history` no longer stops at a hole, and needs no `--accept-absent`. A script that must have the whole fleet should check that `missing` is absent from its JSON.
- Remove `history --quick`. The window that `history` leaves needs the recorders for `events`, `find`, `rerun` and the like, and `replay` verifies only what it holds. For a complete one, `pull` the time that `history` reports.
- Remove `recorder --host-quota` and `agent --user-memory`. Hosts and users now get fair shares without them.
- With an archive, upgrade clients first: those of 0.5 cannot read its packs. An archive in a directory bucket is refused; it never worked, so give the URL of a general purpose one.
- `pin add` fails while too few recorders have caught up to know what has expired. Repeat it once they have.
- Silence no longer removes a host: `remove_after` is ignored, and so is `hosts remove --release-addresses`. Run `reprise hosts remove` for a machine that is lost, or that comes back without its data folder.
- A rebuilt service no longer waits for its agent. Start it once the agent is `ready`, or it is missing until then.
- Once agents are upgraded, run `reprise peers`, and name each unknown database, proxy or private client with `reprise peers add`. Time with an unknown peer is partial until then; [a name applies to the past too](../docs/windows.md#peers).
- Build every service again. In binaries of 0.5, libraries that read a goroutine's id from the runtime saw the same id everywhere. `reprise build` now refuses BoringCrypto, package `plugin` and the tag `netcgo` where `go build` would use cgo for them; set `CGO_ENABLED=0` if the service works without. It also refuses programs that need the dynamic loader, whose windows never replayed.
- `diff` compares output and replies only until a rerun's first guess. Add `--past-guesses` for the rest.
- `export --mask` is refused. Remove it, and name the fields to keep with `--show`. Add `--raw` where a script needs bodies, paths or output. Perfetto's annotation `traceparent` is now `trace_id`.
- Before upgrading, run `reprise status` of 0.6 on each config. A setting that is blank or `null` is now refused, and so is `by` in a fault that has no use for it: remove them. `010` is now ten.

## 0.5

This release only fixes bugs: time that retention deleted too soon, sealed time that was later refused, services that a seal left out, sockets that hung when recorded, reruns that showed what Linux would not, and leaks through the mask.
[The journal](bugs/) has a page for each. Some of the [known issues](../README.md#known-issues) can still give a false seal or a wrong order.

### Upgrading

The keys, configs, stored data and windows of 0.2, 0.3 and 0.4 all still work. A recorder or an agent can go back to 0.4.

1. Upgrade recorders and clients, and then agents. Upgrade every recorder before a roster reaches 256 KiB.
2. Build every service again. Until then it lacks the fixes to the shim, and its windows lack some of those to reruns.
3. `--host-quota` now counts what a host has stored, pinned data included, so raise one that was tight.
4. Do not lower `checkpoint_every` at the restart that upgrades the recorders. They must first have recorded the old setting.

### What the fixes cost

The costs below are reasoned, unless they say otherwise.

**Sealed time**

- These are now holes: a service with no agent that talks to a recorded one from another network namespace, a write on one machine that had room and was cut short, and one call into a module's assembly that takes 10 s, or 0.25 s with only one register changing.
- A kill during slow output is no longer a hole.
- On tmpfs, another process's `open` of a mapped file makes a hole in containers too.
- A host whose services still run is no longer removed while its agent is down, so its time stays partial, and `hosts remove` is refused or undone. It waits 95 s after a service's last notice.
- Once a host has been removed, a read that comes over 30 minutes after its sender's death is partial.

**Availability and speed**

- If two clusters of three restart with wall clocks that disagree, the second [waits for the third](bugs/N-one-clusters-clocks-set-the-time.md).
- While its agent is down, a service starts up to 0.25 s later, and opens one connection to a recorder every 30 s.
- The first listen on a port that is shared with `SO_REUSEPORT` waits 1.5 s across machines, as others do.
- An HTTP/2 connection whose requests are held by a delay can buffer up to 16 MB more.
- A short TCP read from outside takes one more `poll`, and logs have more wake-ups, most of all for Unix streams.
- A window's run-up can be an epoch longer, and more windows have corrected stamps, for which `pull` decodes the logs twice more.
- Each preemption check has two more stores and a test.
- Some verdicts read more summaries, and the archive's too. `pull` waits before it refuses time whose sender may be on a fenced host.
- Recorders keep a backlog until it is archived, and the run-up of the longest epochs that any kept time had.
- An operator's command waits up to 20 s for an election.

**Commands and services**

- `fault apply` refuses a fault that is known to spare a recorded sender's connection with no tags.
- A server goes on as if a delayed or dropped request had not come. So a `delay` fault can lose a request at a shutdown or an idle timeout, where a real delay would. More edits must fit grpc-go.
- `pin list` exits 1 while too few recorders have caught up to know every pin.
- The same change to the same window can give another rerun than 0.4 did. Reruns list more assumptions about names of files, full buffers, assembly, short stalls and calls that begin before their hold.
- `export --mask` hides more. After a masked value with no quotes, output that is only sentences stays hidden until a line begins a record.
- A search reads WebSocket frames and the compressed gRPC that net/http carries, and names more as not searched.
- Beyond 500 purposes, a client's pulls share one entry a minute in the audit log.
- A window's cache that is a link is no longer written to.
- A service with no agent that finds an agent's queue full leaves a link named `reprise-contact-*` in `/dev/shm`. If that folder has over 65,535 entries, any such service makes a hole, unless the agent has `--service-users`.
- New: `agent --user-memory`.

**Formats and protocols** that gained fields, which 0.4 ignores: summaries, manifests, rosters, receipts, rings, an agent's bookmark, and the answers to `Get` and `Clock`.
Logs have two new questions, `OpPings` and `OpGuess`, so use the new client for services that it built.
Recorders of 0.4 refuse the notices that a host's services still run. The `replay` of 0.4 reports a divergence at the last output of a process that was killed as it wrote it.

## 0.4

This release only fixes bugs: services and hosts that a seal left out, holes that ended too early, wrong orders that were not marked, reruns that doubled or lost requests, mapped files that showed a service old bytes, and leaks through the mask.
[The journal](bugs/) has a page for each. Some of the [known issues](../README.md#known-issues) can still give a false seal or a wrong order.

### Upgrading

The keys, configs, stored data and windows of 0.2 and 0.3 all still work.

1. Upgrade recorders and clients, and then agents. Upgrade every recorder before a roster reaches 256 KiB.
2. Build every service again. Until then it lacks the fixes to the shim.

### What the fixes cost

The time added to a call with a plain handler and a small heap was [measured](measurements-0.1.md#added-latency) at ef090e5: 0.6 ms at most at p99 in twelve runs, and 1.5 at p99.9. By turns with it, 0.2 added 1.1 and 5.0 at most.
The costs below are reasoned, unless they say otherwise.

**Sealed time**

- These are now holes: a service with no agent that talks to a recorded one in its network namespace, a Unix packet of over 1 MiB, and a kill during a blocked write of output that may have reached the file (1 of 60 kills under heavy contention, measured).
- On tmpfs, another process's `open` of a file that a service has mapped, as bbolt does, makes a hole until the service opens the file again. On any file system, so does another process that sets the file's time.
- The hole of a process whose ring is damaged or deleted lasts 5 s beyond its death. So may that of one that dies with its ring full.
- A process leaves its core, and so makes a hole, when requests pile up behind a worker on a full core, or when replies are late now and then at over 40% of a core.
- A host whose agent reports but cannot ship is no longer removed as silent, so its time stays partial.

**Availability and speed**

- With some recorders down, wall clocks that disagree and no recent cut, [recording waits](bugs/N-one-clusters-clocks-set-the-time.md) until more are up.
- While a cluster cannot be read, `pull` waits for it before it refuses time whose sender is unknown. Some verdicts read more summaries.
- `hosts remove` takes up to 5 s longer.
- A pin took 5.1 s while a recorder was frozen (measured). Of two pins that race and fit only singly, both may be refused.
- While a certificate is revoked, recorders shake hands with each other every 2 s, and the roster can lack a leader for some seconds when a recorder has a new certificate.
- A shared `mmap` waits for the file's dirty pages to be written. Each poll takes one `fstat` for each mapped file.
- A service whose main goroutine is locked to its thread has one more thread, which wakes every 50 ms.
- A service with no agent tells the agents of its network namespace which ports it uses, with up to 256 system calls for a new one.
- Masking took 1.3 to 1.7 times as long on hostile text (measured once).

**Commands and services**

- `why` says `unknown` more often: where a wall clock is wrong, across a connection whose addresses are both translated, and between a process that falls silent for good and later outside requests (45 of 53 such pairs, measured; 0.3 said `concurrent`). More events of a partial window are marked `order_uncertain`.
- `find` and `history` list the parts of a body where its head would be out of order. Such a result has `begun_at` in place of its other links.
- The same change to the same window can give another rerun than 0.3 did. Reruns list more assumptions about folders, pools of untagged connections and Unix sockets.
- `export --mask` hides more: printed bytes, a query's arguments, a table's rows and here-documents.
- An agent also listens at the first companion port (UDP) and at two abstract Unix sockets.
- New: `recorder --host-quota`, and a warning from `fault apply` when a fault would miss connections that have no tags.

**Formats and protocols** that gained fields, all of which 0.3 ignores: rosters, start notices, rings, the host page, checkpoints and receipts. A recorder's index has a new kind of key, and an agent's list of peers has checksums.

## 0.3

This release only fixes bugs, most of them known issues of 0.2: hosts and processes that a seal left out, the order of connections with no tags, services killed by their memory limit, false reruns, and security holes.
[The journal](bugs/) has a page for each. Some of the [known issues](../README.md#known-issues) can still give a false seal or a wrong order.

### Upgrading

0.2's keys, configs, stored data and windows all still work.

1. **Upgrade recorders and clients before agents.** Those of 0.2 refuse the new summaries, configs with the new settings, and windows whose order was corrected.
2. Build every service again. Until then, services of the two versions treat each other as outside, and the older ones lack the fixes.
3. Have whatever makes a new machine run `reprise hosts add` first. Only then is its time certain to be awaited.

### What the fixes cost

Measured by turns on an idle machine of 32 cores, with `bench fleet -processes 60 -checkpoint-every 10s -stock=false`. Each cell is the median and the range of nine runs.

| | 0.2 (0f9ad99) | 2af7c2f, before the last fixes |
|---|---|---|
| Services' CPU, ms a request | 8.1 (7.3 to 9.0) | 8.0 (7.7 to 8.8) |
| Agents' CPU, ms a request | 1.3 (1.1 to 1.5) | 1.4 (1.1 to 1.5) |
| Recorders' CPU, ms a request | 4.1 (3.5 to 4.8) | 3.9 (3.5 to 5.0) |
| Seal lag, median, s | 2.6 (2.3 to 3.2) | 3.0 (2.8 to 3.3) |
| Tags, bytes a message | 22.6 (22.3 to 22.7) | **17.4** (17.3 to 17.5), against a promise of 16 |
| `pull`, s | 3.1 (2.0 to 5.0) | 3.3 (1.8 to 5.2) |

The time added to a call was not measured again for plain handlers. For those that compute, and for etcd, it [misses the promise](bugs/K17-never-leaves-one-core.md). The costs below are reasoned, unless they say otherwise.

**Sealed time**

- A service whose computing handlers often overlap, at over 40% of a core, is in a hole while that lasts. So is one whose queue grows for a second on a full core.
- A declared host's time is partial until it joins. So is time in which the address of a host that left or was removed answers, and that of a dead machine which is replaced with a new disk and address, until `hosts remove` or `remove_after`.
- A running clone of a machine breaks time until every copy restarts.
- These are holes: a process built for recording that outlives the service which started it, a limit of under 64 descriptors, and a write to another machine that the kernel cuts short unexpectedly.
- While its agent is away, a service with a memory limit under 2.5 GB makes a hole sooner.

**Availability and speed**

- A new fleet records only once a majority of all its recorders are up. A cluster that was off for over 40 s, and is cut off, waits for its link.
- `pull` corrects the order of what no tag ordered. That took 2.2 s of CPU for 1.2 s at 72 processes (measured), and holds about 60 bytes a message. A pull of the latest time takes 0.5 s longer, and 6 s at most.
- A service on a host that has left starts up to 2 s late. A short tag depends on those just before it, so a burst of losses costs a round trip's tags.
- The agent's cgroup pays for the rings and checkpoints of services that have a memory limit. Each recorder keeps 4 MiB for its audit log.
- Pins are limited by `pin_limit`, and to 500 changes a day for each client. A host must take a new name after 800 to 4,000 boots.
- A recorder whose disk fails a sync stops with an error, and may then read every pack as it starts.

**Commands and services**

- An event's time can be some milliseconds later than was recorded, and can differ between two windows near their ends.
- `races` calls most close races unsure in a service with outside clients. More reruns end early at a restart, and say so. One that ends with a process paused in the midst of computing can take a minute longer. `export --mask` hides the rest of an output after a quote or bracket that never closes.
- Delve runs in a sandbox, which cannot be made under another seccomp supervisor.
- A recorded service and its children see very large numbers for `ulimit -x` and `ulimit -m`. `dup2` onto one of the shim's descriptors, from 232 up, fails.
- New: `hosts add`, `hosts remove --release-addresses`, `agent --service-users`, and the settings `pin_limit` and `revoked`.

**Formats and protocols** that changed: tags, summaries, rosters, manifests, the host page, checkpoints' descriptors, and corrected windows.

## 0.2

This release only fixes bugs: false seals, lost windows, harm to recorded services, security holes, and false answers. [The journal](bugs/) has a page for each, with its cause, its test and its cost.
Those that remain are the [known issues](../README.md#known-issues), and some of them can still give a false seal or a wrong order. [The promises](../docs/promises.md) say what was checked from outside.
The figures under 0.1 were not measured again.

### Upgrading

Nothing of 0.1's is deleted or overwritten, but 0.2 refuses most of it.

1. **Pull what you want to keep, with 0.1, and keep that binary.** 0.2 does not replay 0.1's windows, or pull time that 0.1 recorded.
2. Stop the agents cleanly, so that their spools are empty. Chunks that 0.1 left unshipped are refused, and kept.
3. Upgrade recorders, clients and agents together. Calls from 0.1 are refused. Give the archive a new prefix.
4. Make a new `fleet.key`, since 0.1 sent the secret of its tags to whoever connected.
5. Open `companion_ports` for **UDP** in place of TCP, and give every host the same range.
6. Build every service again. One that 0.1 built is a hole, which says so.

### What the fixes cost

Measured by turns, three times each, on an idle machine of 32 cores: `bench fleet -processes 60 -checkpoint-every 10s -stock=false` and `bench latency -scenarios plain -for 15s`. Each cell is the median and the range.

| | 0.1 (f6d61c3) | 721d532, before the last fixes |
|---|---|---|
| Services' CPU, ms a request | 11.3 (11.2 to 11.9) | 13.1 (12.1 to 14.8) |
| Agents' CPU, ms a request | 2.3 (2.1 to 2.3) | 1.8 (1.8 to 2.0) |
| Recorders' CPU, ms a request | 5.7 (5.4 to 7.3) | 7.2 (6.2 to 7.7) |
| Added to a call at p99.9, ms | -0.6 (-2.4 to 0.3) | -0.1 (-0.3 to 1.5) |
| Seal lag, median, s | 1.7 (1.6 to 1.8) | 2.5 (2.5 to 2.7) |
| Tags, bytes a message | 11.7 (11.7 to 11.8) | **22.5** (22.2 to 22.5), against a promise of 16 |
| Log, bytes a message | 33.9 (33.4 to 34.1) | 33.8 (33.3 to 35.3) |

The costs below are reasoned and not measured, apart from that of the preemption checks.

**Sealed time**

- What 0.1 sealed wrongly is now a hole: a service that could not be recorded, a graceful restart through a child, an out-of-memory crash, and executable or remapped memory for as long as it is mapped.
- A lost host folder costs 5 s more. Sealing pauses for 15 s when a host leaves. A forged tag can cost 10 minutes, where it cost 30 s.
- Time that was shown as sealed turns partial if a host later proves to have run in it.
- Overload makes holes sooner: three callers or a fixed pool are enough to take all cores.
- A service whose memory limit is under three times its size takes no checkpoints.

**Availability and speed**

- Tags travel by UDP beside a connection, and no longer inside it. That takes a packet and about six system calls a message. A read may wait 1 ms for its tag, and a tag can be lost.
- A goroutine that changes its thread's identity pays two thread switches for each system call. More preemption checks cost computing code up to 8%.
- A service hashes its binary as it starts, at about 0.4 ms a megabyte. Across machines, its first UDP `bind` at a new address waits 1.5 s, as its first `listen` does.
- Recorders judge and sign seals, which can add 4 s to `status`, `windows` and `pull`. Clients need the new config once a cluster is added.
- A cluster that was off for over 2 minutes, and is cut off, waits for its link before it records.
- While the archive is away, recorders keep data past `keep_for`.

**Commands**

- `reprise build` refuses packages that use cgo, unless `CGO_ENABLED=0` says that they may be built without it.
- An agent refuses a host folder that another user owns. A root service must be in the group of an agent that is not root. On a file system with no ACLs, only the agent's user and root can record.
- `export` needs `--force` to replace a file, verifies the whole window first, and with `--mask` hides more. `--about` replays twice.
- A range outside the window, and a malformed event id, exit 2. `why` says `unknown` more often, and listings mark events as `order_uncertain`.
- `state` refuses a variable of which only some pieces are known. A rerun ends early where a restarted process opens a file that was written in place.
- New: `hosts`, `hosts remove` and the setting `remove_after`.

**Formats and protocols** that changed: windows, images, rings, the host page, the tape, digests of writes, tags, summaries, rosters, seals, chunk names, the recorders' API, the archive, and two columns of Parquet.

## 0.1

The first release. It records a fleet of unmodified Go services through crashes and partitions, and for any window gives an exact replay or a refusal that names the gap.
A window can be searched, stepped both ways, debugged with Delve, rerun with a change, browsed in a page and exported.

Below is every target that we set, and a row is missed if any run missed it. [Performance](measurements-0.1.md) and the whole fleet have the runs, the machines, which were noisy, and the comparisons with `baseline`.
The last change to the code is f714155. Most figures are of 3167ad9, seven small fixes earlier: two each to `rerun` and `pull`, and one each to `history`, the length of an injected delay and when `up` returns.
**No machine of 32 cores held a window of full size**, so the rows that assume one are from machines of 8.

### Right answers

| Target | Figure | |
|---|---|---|
| 99% of 200 short windows seal and replay exactly under faults, at 120 processes | 200 of 200, twice, once with a large heap; 100 of 100 with injected faults besides | met |
| The same for windows of 20 minutes, over an hour | 12 of 12, in four hours: one with a large heap, and one with injected faults besides | met |
| No false seal, silent divergence, inversion or lost window under harsher faults, checked from outside | none, in [31 checks of 31](../docs/promises.md) at 6a540d8; retention passed at c974cfd. The checker has found 22 bugs, all fixed | met |
| The checker and the simulation catch planted bugs | 14 of 14, and 23 of 23 | met |
| Power loss, cuts and skew on real machines in three sites | what was run | met |
| Conformance on Go 1.26 and 1.27, and on two releases of grpc-go | 1.26.8 with v1.85.0, and 1.27.3 with v1.81.1, in `make test` | met |
| An ordinary user's fresh clone runs `make demo`, and records others' services | CoreDNS, node_exporter, Alertmanager, Mailpit without its WAL, and Gin on SQLite replay exactly | met |
| And `make test`, on 2 cores | Each stage has passed there. Two whole runs failed, by a bug in `up`, one in `pull` and a wrong test, all since put right | **not yet seen in one run**, which takes over an hour |

### Recording

| Target | Figure | |
|---|---|---|
| 2,400 processes and 180,000 messages a second for 20 minutes, in three sites, with faults | 187,000 a second; sealed, and all 225.6 million replayed exactly | met |
| 1,000 agents, with the seal under 10 s behind | at most 7.3 s with 1,008, at full load, in three runs | met; **missed** with 133 processes to an agent, at 22.8 s |
| At most 2 ms added to a hop, at p99 and p99.9 | p99: over in 7 runs of 58, 5.0 ms at worst. p99.9: over in 14, 10 at worst. Twelve of those had large heaps; the other two were within the noise | **missed** |
| | From end to end, at 120 processes: 1.0 ms at p99.9 on 32 cores, and 66 to 120 at p99 on 8 crowded ones | |
| No stall of over 2 ms, with heaps of 256 MB and 1 GB too | a checkpoint of a serving process: 0.7 and 1.5 ms at worst | met on a host with idle cores |
| | of any cause, 5.0 ms; in the full fleet, 33 ms for a checkpoint and 65 for a slice of Go code | **missed** |
| A process that outgrows its core takes them all, and records again | after 3.3 to 6.5 s, and 9 s after the rush | met; **missed** on a host where it has under 85% of a core |
| CPU at most 1.10x a stock fleet's | 0.53 to 0.84x at 120 and 150 processes; 0.92 to 1.44x of one held to a thread a process | met; **missed** by a fleet of a dozen, at 1.4 to 2.0x |
| Less CPU than OpenTelemetry with every call sampled | 0.43 to 0.78x | met; **missed** by a fleet of a dozen, at 1.2 to 1.5x |
| The shim takes at most 4 MB | 0.2 MB | met, below some thousands of connections |
| An agent takes at most 128 MB for 50 processes | 99 MB | met |
| At most 30 GB stored for the full window | 33.2 GB | **missed** |
| Tags at most 16 B, and not growing with the fleet | 8.3 B at 12 processes, and 11.4 at 120; 12.5 at 1,200, at the baseline | under 16; **grows** up to 120 |
| Log at most 32 B a message | 27 to 29 B | met |

### The wait

| Target, on 32 cores | Figure, for the full window on 8 | |
|---|---|---|
| From a shipment's id to its history in 2 min | 450 to 741 s, and once out of memory. On 32 cores, at a fifth of the load: 35 to 115 s | **missed** |
| `pull` resumes, at 80% of the link or disk | 74 to 86% of the link, in 157 to 182 s | resumes; speed **missed** in two runs of three |
| State at an event in 5 s | at most 4.3, 4.6 and 5.8 s, once its epoch has been replayed; the first look takes that replay, of 388 to 491 s | **missed** |
| A step in 200 ms | at most 23 ms forward, and 165 back | met |
| A rerun, followed for 10 s, in 2 min | 448 to 724 s, with `diff`. On 32 cores, at a fifth of the load: 103 to 143 s, and about 20 for `diff` | **missed** |
| Replay of 20 minutes in 5 | 8 min on 168 cores | **missed** |
| Replay at 0.25x the live CPU | 0.67x | **missed** |
| `check` in 60 s | 147 to 220 s; 56 to 61 s in quarters, on four machines | **missed** |
| `why` in 1 s | medians of 0.25 to 0.76 s; at most 0.9, 3.3 and 3.6 | **missed** in two runs of three |
| Replay in 1.5x the live memory, or a refusal up front | 0.9 to 1.1x. One `history` was stopped half way, and not up front | met by `replay`; **missed** by `history` |
| Four machines 3x as fast as one | 3.5x | met |

### The workbench

| Target | Figure | |
|---|---|---|
| In Chromium, from a shipment's id to the cause, and a rerun without it | a test | met |
| The first screen in 2 s at 2,400 processes, and smooth panning | 0.55 to 0.56 s, and no dropped frame, on a window of 40 s at a tenth of the load | met |
| Delve stops in a handler, reads a variable and goes on exactly | a test, in a terminal and over DAP | met |
| Real Jaeger, Arrow, Prometheus and promtool accept what we write | tests | met; Perfetto's viewer was not tried |
| systemd units and Kubernetes manifests | checked against their schemas | **never run** |
