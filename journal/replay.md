# Replay: the sandbox, the schedule, and what they cost

All figures are from one virtual machine of 32 cores that was shared and busy (load average 40 to 330), so trust the
ratios and not the last digit.

## The sandbox

A window holds a binary, and whoever replays it has not read it. The seccomp filter therefore cannot be the shim's job: it must
be in force before the binary's first instruction. Go's `os/exec` has no hook between fork and exec.

| Option | Verdict |
|---|---|
| The shim installs the filter | No: a hostile binary leaves that line out. |
| Filter one of our threads, and fork from it | No: the filter would have to allow `clone` and `dup`, and the child inherits that. |
| Exec ourselves, install the filter in an `init`, exec the service | Works, but Go initialises packages in order of path, so etcd's and protobuf's run first, once for each of 2,400 processes in each of 20 epochs. Not measured. |
| Namespaces | They need root or user namespaces, which many machines forbid, and leave the kernel's whole surface open. |
| **Our own `vfork`, whose child works through a prepared list of system calls** | Chosen. About 30 lines of assembly; start, exit and wait take 0.37 ms together. |

The filter has to allow the one exec that follows it, and a second exec would let a binary run any file of the machine.
`execveat` takes five arguments, so the sixth carries a random ticket which the filter demands and exec then wipes.
Two smaller holes were closed on reading the allowed list: `madvise` can poison the machine's pages under root, and the 32-bit
entry gives the same numbers other meanings. The tests use ELF files of a few instructions, and run each unconfined too, to
show that it is the sandbox that stops them. Memory is bounded from outside ([hardening](hardening.md)).

Memory is read from outside, with `process_vm_readv`, so the process cannot tell. Its extents are gigabytes of untouched
address space, so `pagemap` says which pages to read.

## The schedule

There is no global order. A process is fed until it comes to a read whose write has not been regenerated. One goroutine for
each epoch moves the bytes, over epoll, so there are no locks between processes. A pass over the logs beforehand counts the
readers of each write. That frees regenerated bytes exactly, finds a missing send before anything runs, and, started from one
event, is the causal past that `state` needs.

**The first divergence must be the same every time**, though processes race. So a divergence ends only its own process, the
others run on up to its time, and the earliest wins. A process that *dies* is harder, since it takes its unsent progress with
it, and that depends on batching. Then the epoch is run again with that one process in lockstep.

**A spin is judged by the process's own CPU time**, and never by the clock, so a busy machine cannot make a divergence.
One false divergence was found all the same. A log that ends (at the cut, or by SIGKILL) while a goroutine is computing has no
next question, and a SHA-256 loop was reported as spinning after 44 s. The last answer now stops the process at its next
preemption check.

## What a replay costs: the target of 0.25x is missed

Larkspur, 36 processes at 75 messages a second each, 106,000 messages, 1.87 million events. The services used 29.4 s of CPU live.

| Replay | CPU | Wall | Voluntary switches |
|---|---|---|---|
| As first written, on any core | 27.2 to 29.4 s | 9 to 11 s | 308,000 |
| All on one core | 21.0 s | 21 s | 313,000 |
| All on one core, as `SCHED_BATCH` | 18.1 s | 18 s | 313,000 |
| With reads of up to 32 bytes kept (gRPC's pings: 45% of reads) | 25.5 and 26.7 s, against 25.2 and 26.0 | 10 to 14 s | 217,000 and 233,000 |
| With reads of up to 64 bytes kept | 25.6 and 25.1 s | 10 to 17 s | 186,000 and 201,000 |
| With **every** payload kept (83 MB, against 10) | 12.1 and 12.0 s | 2.1 to 2.8 s | 15,000 |

The guess was that batches would be large, and that the cost would be ours to tune. Both were wrong.

- A caller's log has the reply to one request before the sending of the next, so a lightly loaded service can never be more
  than about one message ahead of its peers. Every message is a hand-off, as it was live.
- What a hand-off costs is mostly the caches. The services' own code took half of the first row, with a flat profile; with every
  payload kept, and so no hand-offs, the same code took 7 s. That alone is 0.25x live.
- So removing the cheap hand-offs, the pings, removed switches and no CPU. It was not adopted.

Order-only replay costs about what the run cost live, and keeping every payload about 0.4x, for eight times the payload bytes. The wait
is short all the same, because idle time vanishes and epochs run side by side: 80 s of 24 processes replay in 3.3 s.

**Cores.** Each running epoch is given its own share of the cores, and the shares are dealt again as epochs end. Five epochs of
24 processes (30.5 s of CPU live), three runs each, alternating:

| | Without shares | With |
|---|---|---|
| 4 cores: wall | 7.7, 6.5, 7.2 s | 5.6, 5.3, 7.9 s |
| 4 cores: CPU | 27.2, 23.5, 25.8 s | 21.2, 20.3, 28.7 s |
| 32 cores: wall | 4.2, 3.5, 3.6 s | 3.6, 3.3, 3.1 s |
| 32 cores: CPU | 30.6, 30.5, 30.8 s | 30.7, 29.3, 28.9 s |

It won five times in six, by little. It helps most when there are as many epochs as cores. On 145 processes, with the machine's
load between 130 and 330, it used 111, 127 and 118 s of CPU against 124, 131 and 129, and the wall times were noise.
That window (120 names, 25 of them killed or drained, 10 s epochs) replayed to the same digests with one epoch at a time and with
six, once as an unprivileged user, and each of its 240 output files was a stretch of the live one.

## Output

`--logs` covers the window from its start to its cut, and leaves out the run-up. A run-up may skip a segment or have a hole, and
a file with a silent gap would tell a false story. `events` and `find` do show the run-up's output, marked as such.

## Looking inside

`state` writes the stopped process to a sparse core file and opens that with Delve, as a library. Attaching with ptrace would
show the tape driver's stack, needs a permission that containers withhold, and could change the process. In the core, the thread's
registers are those of the caller of the port. The price of real, optimised binaries is that a local variable which is no longer
needed cannot be read.

Going back is going forward from the checkpoint. The first visit to a segment keeps that process's events with their payloads,
so later steps replay one process alone. Forking the puppet as a snapshot would be quicker, but the sandbox allows no `fork`.
On the 80 s window above, `find` took 4.1 s, and `state` at an event early in its epoch 1.0 s. On the 145 processes, under that load, `state` late in the
run took 7.5 s and a step back 210 to 310 ms.

`find` decodes protobuf with descriptors that it finds in the service's binary by their shape. Reading the process's own registry
would need debugging information and tie us to one version of the protobuf library. It searches raw bytes unless asked, or
unless the text is a number, since only the matches then need decoding.
