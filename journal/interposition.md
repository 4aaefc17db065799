# Where Reprise gets between a service and the world

## The problem

To replay a process we must catch everything that it cannot compute, in a service whose source we may not touch, at a cost that can
stay on in production. Logging messages is not enough: goroutines race, so the same messages in the same order give different runs.

## The options

The first five rows come from experiments made before the design was chosen (Go 1.26, shared cloud machines, runs of 1 to 30 s).

| Option | Result |
|---|---|
| Services compiled to WebAssembly, under wazero | 11-13x slower on JSON and protobuf, 27x on a gRPC call; 171 MB against 15 |
| rr | Does not run: cloud machines have no performance counters |
| CRIU for checkpoints | Freezes a small gRPC server for 13-18 ms; the budget is 2 |
| A proxy, or RPC interceptors alone | Sees messages only. OpenTelemetry, which does just that, costs 19% more CPU and cannot replay |
| An ordinary binary on a one-thread runtime, logging raw system calls | Exact; 127-141 µs of CPU an RPC against 155-172 for stock Go on one thread; fork pause 0.3-0.9 ms; 74 B of log an RPC |

We took the last, and changed three things about it. [measurements-0.1.md](measurements-0.1.md) has the figures of what was built.

**The driver has its own stack, and never writes Go's memory.** In the experiment the logging code ran on the runtime's stack and the
kernel wrote straight into Go's buffers. Exactness then rests on the log having caught every byte that the kernel wrote, and on the two
modes leaving the same litter behind; one word of litter did differ (`stray-word.md`). Now a system call is copied onto a stage
outside Go's memory and made there. The answer becomes a record, and one function, `Call.Accept`, writes records into Go's memory
under every driver. A wrong model of a system call is then a visible bug in the live service, and no longer a silent divergence weeks
later. It costs one more copy of each payload. The same stage is what a worker thread uses for `fsync`, so blocking calls needed no
second mechanism.

**There are two drivers in the process, not three.** Replay and rerun both speak the tape protocol from ordinary Go programs. The code
that must run beneath the runtime, with no allocation, is the costliest to write and to trust, so as little as possible is there. A
replay queues thousands of answers at once; a rerun gives one and asks for the next question.

**A checkpoint is a fork inside the port, at any question.** Go's memory is the same before and after, so the runtime has no
checkpoint code, and a process that wakes from a long pause takes its checkpoint before it does anything else. The child writes its own
image, so checkpoints go on while the agent is down and the agent needs no right to read other processes' memory. Restoring needs no
second program: the service's own binary reads the image from the tape, which is also why a debugger sees the real executable.

## Smaller choices

| Question | Choice | Rejected, and why |
|---|---|---|
| Blocking file I/O | Bare worker threads that run 30 instructions and no Go | io_uring: many containers forbid it, and it cannot `flock` |
| Signals | Always blocked, read from a signalfd, answered as events | A handler lands between any two instructions |
| Failed reads | A read that empties a socket says `Dry`, and the runtime fails the next one itself | Logging each `EAGAIN`: one more system call and record a message |
| The runtime's own looks at the clock | The time of the last answer | An event each: the scheduler looks on every switch |
| `os/exec` | A real fork in place of Go's `vfork` | A `vfork` child runs on the parent's stack, and a replay would lack its footprints |
| A read-only `mmap` under `flock` (bbolt) | A copy in Go's memory that follows the process's own writes | The real mapping is not frozen by a fork, so it cannot be checkpointed |
| CPU profiles | Sampled at preemption checks, by recorded time | SIGPROF, which would make a hole whenever someone looks |
| `sendfile`, `splice` | Refused, so Go falls back to copying | They move bytes past the port, untagged and unsummed |
| Other packages' `CPUID`, `RDTSC`, `SYSCALL` | Rewritten into calls of the port at build time | `GODEBUG=cpu.x=off` reaches only the standard library |

## What went wrong

- We believed that every system call outside the runtime goes through package `syscall`. Package `os` borrows the runtime's own `fcntl`.
  The first replay was killed by its sandbox at event 7, which is the sandbox doing a second job: a path around the port cannot go unnoticed.
- Opening a file was taken to be quick unless it creates one. Opening a named pipe waits for the other end, which was a goroutine of
  the same process; the conformance program hung. An open now looks at the file's type first.
- A write was taken for granted unless epoll had told of a hang-up. A read can learn of a reset first, and the write after it then seemed to succeed.
- A checkpoint was recorded and then forked. A SIGKILL aborts a fork, so a process killed in its first millisecond left a checkpoint with no image and
  nothing before it: a hole, in a window that had lost nothing. The fork now comes first, and an image that no record names is thrown away.
