# Recording, in detail

These are the thresholds and rare cases behind [exactness.md](../../docs/exactness.md), as of 0.8.

## Offload

Offload is on unless [the config](../../docs/config.md) has `offload: false`; `reprise record` needs `--offload=busy`. It begins only once computing takes over 5% of a core and has delayed a request. A goroutine is offloaded once it has computed for about 1.2 ms and another is waiting; within 10 s of the last offload, 0.3 ms is enough.
It comes back for each atomic operation, lock, channel, `sync.Pool`, system call, reading of the clock or allocation of over 32 KB, and for each write of a pointer while the collector marks. So code that does those often stays on the one thread.
At most 16 goroutines are offloaded at once, and one fewer than stock Go's `GOMAXPROCS`. None is during a CPU profile or an execution trace, after `LockOSThread`, or in a binary that was linked with `-checklinkname=0`, or built with `-cover` in any mode but `atomic`.

From a segment's first offload until the next image is complete, its log holds every payload, body and line of output, as at the messages level, and its peers store what it sends.
So a data race can make only that segment diverge (`TestADataRaceCostsOnlyTheMemoryOfItsOwnSegment`). Synchronising in one's own assembly counts as a data race.

| Command | On a segment that a data race has made diverge |
|---|---|
| `replay` | Exits 4 and says that the segment was offloaded. If only memory differs, it names the variable where that is a package's own. |
| `events`, `find`, `history`, `why` | Work as usual, from the log |
| `state`, `step`, `debug` | Work up to the first offload, and exit 4 from there until the next checkpoint |
| `rerun` | Leaves the process out, and plays it as an outside peer. It refuses to delay a message of that process, and a verdict that needs it is `inconclusive`. |

## The messages level

A process that cannot be replayed falls back to this level, and its next checkpoint makes it exact again. Its log then has each read, write, RPC message and line of output with its bytes, in one order.
It also has the system calls, without what files held, and no clocks or timers. Its peers store what it sends, and stay exact. Faults work as usual.
Until that checkpoint's image is complete, and likewise its first, the log still holds those bytes. If the image is lost, that time counts as at this level too.

A process also takes all cores, under Go's own scheduler, in these cases:

| Cause | When |
|---|---|
| A flood from outside | 80 goroutines wait, for 2 ms or more, and their queue has not shrunk while 192 requests were served, or 64 if over 300 are known to have come. The thread had 85% of a core, and the agent lately saw 1.5 cores idle. Requests from recorded processes, and the first on each connection, do not count. |
| Handlers that compute | More than four requests, and over one in a hundred, have waited 2 ms behind them, at 8% of a core or more. A process that has yet to try [offloading](../../docs/exactness.md#offload) first gets up to 0.1 s of CPU time for that. |
| A queue of short requests | Input has waited 2 ms on average, at 60% of a core or more, for `outgrow_after` (500 ms) |
| A full core | The thread has had a queue, and 85% of a core, for six times as long |
| No progress | A queue of eight, or late requests, have lasted twenty times as long with no idle moment, at 35% of a core or more, and the host has half a core to spare |
| It cannot be exact anyway | No checkpoint has been possible for a second, as with a mapped file that another process may change |

The first three do not count while the thread waits for a core for over 30% of its busy time, or a hypervisor steals a quarter of the time of its cores. The first two do not for 0.25 to 2 s after such a stall. With `outgrow_after: 0s`, or `GOMAXPROCS=1`, a process keeps to one thread.

The backlog of a fault gets time to drain on one thread, so that the time around the fault stays exact. After input that was held up for 0.5 s, it has four times `outgrow_after`. After the process's own pause it has that, or the length of the pause up to 4 s. A sudden burst of many requests has `outgrow_after`. No queue is a flood within 2 s of a start, a fault or a pause.

It returns after 2 s under 40% of a core, or with a quarter of the traffic. That time doubles, up to 64 s, whenever a return lasts less than a minute; under 5% of a core it is 8 s at most.

A write that one goroutine is making as another ends the process is marked `unconfirmed`.
This level stores each payload, so it fills the ring sooner. A full ring is a hole, which ends once the agent has emptied half of it.

## Where a recorded service is not stock Go

- It has about eight more descriptors open, and one for each listener, numbered from 232. It cannot close those, and `dup2` onto one moves it to another number (`TestAServiceMayTakeTheShimsDescriptors`). Its soft `RLIMIT_LOCKS` and `RLIMIT_RSS`, which Linux does not enforce, are numbers above 2^62 in place of "unlimited", and its children inherit them. A child that runs its own program, or has that among its arguments, finds `REPRISE_PARENT` in its environment, unless it is recorded too. A descendant that was built for recording has one more thread, which sleeps; root's has no capabilities, and the user id 4294967293 if the process can change its user.
- The clocks advance in steps of 4 µs, and by a nanosecond a reading in between.
- Just before each checkpoint, a live heap of up to 16 MB is collected once more, its `sync.Pool`s are emptied and its free memory is cleared, unless the collector is turned off
  (`TestGarbageIsLeftOutOfCheckpoints`).
- Go code runs on one thread, unless it is offloaded. A goroutine that has called `LockOSThread` gets a thread of its own for its system calls, once it changes or names its thread or starts a child.
  That thread ends at `UnlockOSThread`. The main goroutine's is the process's first, which lasts, and Go code then runs on another. A signal that another process aims at the first alone waits up to 50 ms, or until its call returns.
  A signal that the process sends to such a thread goes to the whole process, and interrupts no call.
  On one core, the thread's CPU time includes that of other goroutines. On all cores it is the goroutine's own, and all counts as user time.
- `GOMAXPROCS(0)` answers as in stock Go, and that many threads run Go code on [all cores](../../docs/exactness.md#the-messages-level). The metric `/sched/gomaxprocs:threads` says how many do now.
  On all cores, a deadlock of all goroutines is not fatal.
- A goroutine that has had four turns without blocking runs only when no other can, or for one slice in eight (`TestLanes`). While 32 or more wait, one that writes to sockets and does not read them has turns of up to 10 ms instead.
- On one core, a collection can run while a goroutine waits in a system call under `procPin`. Other goroutines are given other ids meanwhile, as in stock Go.
- A goroutine is preempted only in a loop or a recursion. One that waits in assembly holds up the others for about a quarter of a second, or ten seconds if it seems to compute, and is then [interrupted, at the messages level](../bugs/N-assembly-loop-holds-the-thread.md). So is a recursion that branches only in a method of the standard library. The library's assembly never is. CPU profiles are sampled at those places, and lean towards them.
- Go's library copies bytes itself where it would use `sendfile`, `splice` or `copy_file_range`. A direct call is made as it stands: its bytes are not in the record, and its socket loses its tags.
- A mapped file is the kernel's own mapping, and each page is logged when it is first touched. A page that must come from the disk holds up every goroutine.
  The process is at the messages level while another process may change the file, as when a shell opens its SQLite database. See [below](#mapped-files).
- On a stream with tags, a read takes bytes of one write at most. A peek sees all that has come, and names no write if that is more than one.
  A TCP `write` or `writev` of over half the free buffer is cut short, as is any call on a nonblocking stream at 1 MiB. Package `net` goes on with the rest, and a `RawConn` callback that waits after a short call is woken.
- A packet of over 1 MiB on a Unix socket makes a hole. So does a blocking read there that has room for one and must wait.
- `recvmmsg` and `sendmmsg` are made as one call, and one event, for each datagram.
- The process does not see `REPRISE_HOST` and the variables that go with it. `/proc/self` shows the shim's descriptors, threads and mappings.
- `mlockall` locks each page when it is first touched, as with `MCL_ONFAULT`.
- While a call on a file has blocked for over a millisecond, a standby thread runs the other goroutines, so `gettid` differs.
- Output of over 1 MiB is written 1 MiB at a time.
- A write that a process was paused in for over 0.1 s is made whole if there is room. If its reader has gone meanwhile, only the next write fails.
  If the kernel refuses such a call or cuts it short, its event is marked `unconfirmed`, and the true one follows, at the messages level. A write to a connection makes a hole instead, so it asks for no more than should fit.
- A line to a terminal is one blocking write, as in stock Go. If it has to wait, it is recorded first as `pending`, and as output once it ends.
- A write, a close, an unlock or a rename is recorded just before it is made, so a SIGKILL can fall between the two. A call that may wait is recorded first as `pending`. If the output goes to a file, the agent looks there, and the replay
  prints just what was printed (`TestAProcessKilledAsItPrintsReplaysJustWhatItPrinted`). A write that is not in its file, or went to a pipe, or to a socket and no recorded reader had it,
  is marked `unconfirmed` by `events` and `replay`; `--logs` leaves it out of `NAME.out`, and quotes it in `NAME.unconfirmed`. So is one that a process was paused in when the window ended.
  If a process is killed while a write to such a file is blocked, the agent looks there too, and records the line just before the exit ([N-slow-output-file](../bugs/N-slow-output-file.md)).

## Mapped files

- The process keeps a copy of up to 64 MB of touched pages. Beyond that it drops the oldest, and logs each again at its next touch.
- A writable shared mapping, or one on tmpfs or a network file system, is at the messages level while another process has the file open. So it is if Linux refuses the process a lease on the file, as for another user's.
- `SIGBUS`, or touching pages faster than the agent stores them, puts the process at that level until its next checkpoint.
- For a mapped file that the service has closed, the process keeps a descriptor while the lower half of its table has room. Otherwise it goes by the file's name, and is at the messages level if the file loses that.
- The first `mmap` of a file takes a lease for a few microseconds. Another process's `open` with `O_NONBLOCK` fails if it comes just then.

## What is seen of a message

- If a dialer has made an exchange of its own on a connection, such as a login, the two ends may count HTTP/1 requests differently. Its messages are then linked to none.
- An HTTP body in gzip, deflate or zstd is searched and shown decompressed, as far as the end of the epoch in which it began. A search names the bodies that it could not decompress.
  So are the compressed messages of gRPC, gRPC-Web and Connect that net/http carries, and gRPC-Web's base64, unless the binary was built before 0.5. Their protobuf is not decoded, and `--decoded` says so.
- A listener that was inherited or given to a child gets no tags. Nor does one with `SO_REUSEPORT` if four other recorded processes share its port.
  Its payloads are stored, and a rerun takes its recorded clients for outside ones. For order and `why`, HTTP and gRPC have [a tag in a header](../../docs/links.md), and [the two ends are paired afterwards](order.md#connections-with-no-tags).
- So does a connection where a firewall blocks UDP to the `companion_ports`, one whose addresses are translated on the way, and one that has been given to a child,
  sent to another process or made blocking. One that is made before its host has heard of the listener gets tags once it has. That news takes a second or two, and does not cross a cut link.
- Tags travel beside the bytes, by UDP, and are sent again only while TCP is retransmitting, or if the reader asks for the latest. A read whose tag is lost, or over 1 ms late, keeps its payload, and is paired with its write in the same way.
  A service with an epoll loop of its own may take several writes in one read, which is treated alike.
- If the kernel cuts short a tagged write that had room, as it may when short of memory, a hole begins with that write.

## The tests of a replay's own checks

`TestAChangedFileIsCaught`, `TestAChangedReadIsCaught`, `TestChangedMemoryIsCaughtAtTheSend` and `TestDifferenceOnlyInMemoryIsCaught` show that a difference is reported, and `TestReplayTouchesNothing` that the sandbox holds.
`TestWithNoAgentProgramsWork` and `TestWithNoAgentAllCoresAreUsed` show that a binary with no host folder is stock Go.

## What "state" covers

The state of a process is every byte of Go's memory, as it is when the process enters the port:

- the binary's data, which is all global variables, the runtime's too;
- the heap, with every goroutine's stack;
- the runtime's other memory: the allocator's and the collector's books, and profiles;
- the service's own mappings;
- the stack that the runtime began on, with the arguments and the environment.

Nothing in these is left out. Freed objects and the dead parts of stacks are compared like the rest, since a difference there
means that something entered the process unrecorded; `journal/stray-word.md` tells of one.

State does not cover the drivers' own memory, or anything that the kernel holds: file contents, socket buffers, descriptors and
child processes. The process knows those only by what they answered, and the answers are in the log.
