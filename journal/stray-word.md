# The stray stack word

Before Reprise was designed, a throwaway experiment recorded nats-server on a one-thread runtime, and replayed it from a
checkpoint. The output always matched. But in 5 recordings of 9, one word of memory differed at the next checkpoint, and nobody
knew why. A difference that we cannot explain might one day reach a send, so it could not simply be left out of the comparison.

## Cause

A scratch register, R12, came back from the clock with one value live and another in replay, and the collector's write barrier
saved it on a goroutine's stack.

1. Live, the experiment read the clock with `runtime.nanotime1`, which keeps the stack pointer in R12 while it calls the vDSO.
   In replay it took the time from the log, and R12 kept what it had held before. Go treats R12 as scratch, so both are correct.
2. nats-server's `readLoop` asks for the time and soon afterwards stores a pointer.
3. While the collector is marking, that store calls `gcWriteBarrier`, which may not clobber registers. It saves R12 in its frame,
   whether or not R12 means anything.
4. The frame is popped and the word is dead. It stays, since the frame that later covers it (`client.parse`) writes that slot
   only on an error path.

It showed in only some recordings because a collection has to be under way at step 3.

## Evidence

Go 1.26.8 and nats-server 2.15.3 with JetStream, 500 messages a second, checkpoints 6 s apart, on a shared and busy machine.

| Experiment | Result |
|---|---|
| The experiment's runtime, with the system calls that this workload needs added to its table | One word differed in 13 recordings of 18. It was always at page offset `0xd58`. Live, it held an address on the system stack; replayed, one in the heap. |
| A hardware watchpoint on that word, in one replay | The replayed value was written by `MOVQ R12, 0x60(SP)` in `gcWriteBarrier`, called from `readLoop`. |
| The same runtime, with `XORL R12, R12` after the clock is read and no other change | No word differed in 18 recordings of 18. |

The original nine recordings were not kept, so that theirs was this same word is an inference: same program, same symptom.

A wrong turn: the first twelve recordings differed in several words each. That was our own doing. This workload calls `sysinfo` and
`renameat`, which the experiment did not model.

## The same in Reprise

The gate clears every register on the way back from a driver. To see whether that matters, we took the clearing out and recorded each
of the 63 exact conformance programs once. 39 of them diverged, nats-server among them; with it, none does. In all 39 every event
matched and only memory differed, in the heap's address range, where goroutine stacks are. Among the stray words were addresses on the driver's
stack (`0x4000000ffd50` live, `0x4000000ffd08` in replay), which can have come only through a register. We did not trace each to its instruction.

## What follows

Registers are state. It is not enough for the drivers to keep their data out of Go's memory: whatever they leave in a register can
be spilled there by code that never reads it. So the port must give every register a value that does not depend on the driver, and
the comparison of memory leaves nothing out, dead stack included.
