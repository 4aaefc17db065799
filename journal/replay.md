# Replay: the sandbox, the schedule, and parts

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

There is no global order. A process is fed until it comes to a read whose write has not been regenerated. A pass over the logs
beforehand counts the readers of each write. That frees regenerated bytes exactly, finds a missing send before anything runs, and, started
from one event, is the causal past that `state` needs. [replay-speed.md](replay-speed.md) has how processes get cores, and what that costs.

**The first divergence must be the same every time**, though processes race. So a divergence ends only its own process, the
others run on up to its time, and the earliest wins. A process that *dies* is harder, since it takes its unsent progress with
it, and that depends on batching. Then the epoch is run again with that one process in lockstep.

**A spin is judged by the process's own CPU time**, and never by the clock, so a busy machine cannot make a divergence.
One false divergence was found all the same. A log that ends (at the cut, or by SIGKILL) while a goroutine is computing has no
next question, and a SHA-256 loop was reported as spinning after 44 s. The last answer now stops the process at its next
preemption check.

## Parts

A part is consecutive epochs, since an epoch ends in the images that the next begins with. They are divided by counts of events in the
manifest, so every machine computes the same division without asking another. A verdict names its window by an *outline*, the hash of which events
of which processes it holds. The manifest's own hash would not do: a part does not know the names of chunks that it never fetched.

Message digests are sums, and a divergence carries its place in the stored order, so merging needs no window and no order. A part that comes to no
verdict removes its file, lest an earlier run's be merged in its place.

What limits this is a lost image, which joins two epochs into one that cannot be divided. It happened to 4 of 600 processes in one overloaded run, and
doubled the replay's memory. Why is not known. An image that an overloaded agent had yet to report would look the same, since a seal does not wait for one that it can do without. A process's second segment now waits for its first, so joined epochs take the memory of one.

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
