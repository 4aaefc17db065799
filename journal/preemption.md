# Preempting a goroutine at a place that a replay can find

## The problem

A recorded process has one thread. A goroutine that computes, or spins on an atomic, must give that thread up, or no request is
answered; and a replay must take it away at exactly the same instruction. Stock Go uses a signal, which lands anywhere.

## The options

| Option | Verdict |
|---|---|
| Send a signal, and record where it landed | An address is not enough inside a loop: it takes a count of retired branches, as in rr. Cloud machines have no performance counters. |
| Yield every N ticks, with no timer | Needs no log at all. But a tick took from 0.3 ns (`dot`) to 47 µs (a hash of 256 KB) in the runs below, so no N is both cheap and prompt. |
| Patch the compiler to count on back edges | The best code: the counter could live in a register, and inlining would be unaffected. But we would have to ship a compiler for each release of Go. Not tried. |
| **Count ticks put into the source, and let a timer choose among them** | Chosen. Live, the time-stamp counter decides, and the count goes in the log. On a tape the count decides. |

A tick is `if fuel != 0 { if fuel--; fuel == 0 { refuel() } }`, inserted as text on the same line, so that no position moves. Fuel
stays 0 in a process that is not recorded, so its cores share that word without ever writing to it.

## Where ticks go

Code runs long only by looping, jumping back or recursing. Three things are left out, all judged by syntax alone, since
type-checking each package would be a second compilation:

- A recursion with one call back into its cycle, which is bounded by its stack. Matching methods by name is what finds recursion
  through an interface, but it also makes every `func (w T) Len() int { return w.x.Len() }` look recursive. Asking for two calls spares those.
  A call of a function value may lead back to any function; outside the standard library, so may a call of a method or of another package. The table below was measured before that rule.
- In the standard library, a counted innermost loop that calls nothing: one pass over some data, like a copy.
- Loops that the compiler turns into a clear.

`internal/instrument/testdata/programs/ticks`, in µs, the best of four runs of a second each. The machine was shared and busy (load
about 60 on 32 cores), which is why it is the best and not the mean. The last column ticks every function and loop.

| Work | Stock | Not recorded | Recorded | Recorded, ticks everywhere |
|---|---|---|---|---|
| JSON, there and back | 770 | 798 (1.04x) | 808 (1.05x) | 1,117 |
| Protobuf, there and back | 142 | 146 (1.02x) | 160 (1.12x) | 324 |
| Regular expression | 495 | 510 (1.03x) | 559 (1.13x) | 1,104 |
| Flate | 461 | 486 (1.05x) | 550 (1.19x) | 788 |
| Sort 4,096 integers | 206 | 219 (1.06x) | 261 (1.27x) | 502 |
| fib(22) | 96 | 110 (1.15x) | 140 (1.46x) | 143 |
| Dot product of 4,096 integers | 1.4 | 2.7 (1.9x) | 10.3 (7.5x) | 10.3 |

So a server's usual work pays 5 to 20%, and a bare arithmetic loop in the service's own code pays about 2 ns a turn, which is most of
its time. Such a loop cannot be let off: by syntax, `for i := range n` may run for a minute.

## Tight loops count in a register

That cost is a load and a store of the fuel in every turn, and a reading of the time-stamp counter in every 64th. An innermost loop that calls nothing now has a local counter,
and makes a check after 64 turns and then after every 512. The check returns the next count, so it shrinks with the goroutine's fuel limit.
A loop that copies, allocates, sends or has a label keeps the usual tick.

These loops were instrumented by hand, with a clock reading for the check and 1,024 turns between checks. Times are in µs, the best of 150, twice, on a busy machine.

| Loop | Stock | Fuel in memory | A local counter |
|---|---|---|---|
| Edit distance | 371, 332 | 404, 440 | 335, 367 |
| Xorshift | 184, 212 | 264, 256 | 190, 206 |
| A linear congruence | 134, 132 | 177, 173 | 136, 135 |
| A sum of squares | 43, 44 | 110, 101 | 70, 69 |

The last has so little in a turn that even one more branch shows. Only unrolling would hide that.

It has two costs. A debugger that stops in such a loop lists `_repriseTurns` among the locals. And a rerun charges a fixed time for each check, so it simulates a second of such a loop more slowly, as it does for all other code.

## A wrong guess: that 64 ticks are always soon

The timer was read once in 64 ticks. But assembly has no ticks, so a loop that hashes 256 KB each turn went 3 ms between checks, ten
times its slice. Now a goroutine whose slice ran to twice its length is checked at every tick, and its tank doubles again whenever 64
checks fit in one slice. The rule reads only recorded time, so it replays. How late a 1 ms sleep ends beside that loop
(`testdata/programs/hog`, three runs, same busy machine):

| | Median | Worst |
|---|---|---|
| Stock Go on one thread | 19 ms | 40-42 ms |
| A tank of 64 | 1.9 ms | 4.9-5.0 ms |
| A tank that adapts | 0.11-0.12 ms | 0.7-5.0 ms |

## What still holds the thread

- One long call that has no ticks: assembly, a copy, or a single pass in the standard library. Stock Go cannot preempt the first two either.
  After about a quarter of a second, assembly that seems to wait is [interrupted by a signal](bugs/N-assembly-loop-holds-the-thread.md), which makes a hole.
- The first 64 slow ticks of a goroutine, before its tank shrinks.
- A recursion with no loop anywhere on the way, whose only branching is a standard library method that calls two methods of other names.
  The same signal [interrupts that](bugs/O46-recursion-through-the-library.md).

Nothing else here costs exactness. Who runs next after a preemption is the subject of [gc-tail.md](gc-tail.md).
