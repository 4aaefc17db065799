# Stopping a process at an event, quickly, and under Delve

**The problem.** `state` replayed an event's causal past, and in a fleet that is nearly everyone: 7.5 s at 145 processes, each time it was asked.
A step back began again at the checkpoint. The aims are 5 s and 200 ms at 2,400 processes.

## Getting there

| Option | Cost | |
|---|---|---|
| Replay the causal past each time | half an epoch of the whole fleet, for every question | what we had |
| Keep every payload when recording | several times the stored bytes, for the few windows that anyone opens | still a choice for one service |
| Keep a daemon with every process alive | the fleet's memory, and it is lost when the terminal closes | not built |
| **Replay the epoch once, and keep each process's inputs in the window's folder** | disk, about the epoch's compressed messages | chosen |

The first question costs a whole epoch and not half of one, but the search that finds an event has usually paid for it already.
The files can be made again, so one that is damaged is ignored, and none is written to a disk that is nearly full.
If an epoch diverges, an event whose own past is exact can still be reached the old way. It is shown with a `doubt`, since memory can differ before any event does;
and only a segment that was verified is remembered, so that the second look has the warning too.

## Going back

A fork would be the cheapest snapshot, but the sandbox allows none, and we would rather not widen it for a binary that nobody trusts. So a *mark* is an image,
read from outside and kept in memory. Marks are laid by the clock, every 25 ms of playing, and not by a count of events, because one event may be a microsecond or a whole collection.
When they outgrow 256 MB, those far from the present event are thinned first.

A process cannot both show a message's body and stop short of it. So a scout runs a little ahead, and the process that is looked at starts from the scout's last mark.

[Performance](measurements-0.1.md) has the figures.

## Delve

| Option | |
|---|---|
| Give Delve a core file | It is how `state` reads variables, and it cannot run. |
| Speak gdb's protocol, as rr does | It would give reverse steps, but Delve reaches that code only by starting a program named `rr`. |
| **Attach with `ptrace`, and keep feeding the tape** | Chosen. Delve is a library, so there is nothing to install. |

We feared that breakpoints would leave marks in memory, and so fail the comparison at the next checkpoint. They do not: the kernel hands the trap to the tracer
before any signal frame is pushed, and only code is patched. A process waiting at the port is on the driver's stack, where Delve sees nothing useful, so it gets its answer
and is stopped at the port's return.

**A wrong guess.** The first run that crossed a checkpoint did diverge, by 128,591 bytes, and then by 281,559. We suspected Delve. But a difference that varies is a race:
our own code took a part of a message's body for the process's next question, and compared its memory while it was still running.
