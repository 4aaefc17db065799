# Offload

A recorded process has one thread, so two handlers that compute delay each other by their whole length. The [messages level](messages-level.md) ends the delay, but
such a service is then almost never exact.

## The options

| Option | Result |
|---|---|
| Offload any goroutine between two gates | Chosen. Images, the replay driver, `state` and `debug` need no change. |
| Offload only known library functions | Not built. It misses a service's own code, and is safe from races only if it copies its inputs. |
| Full parallelism, logging the order of synchronisation | A prototype kept 71% of etcd's capacity before it logged preemption, allocation or marking. |

A prototype on 0.5 added 2.5 to 3.9 ms at p99 to a mix of handlers where one thread added 14 to 1,562. What follows is where the product differs from it.

## Ticks and gates are fields of the goroutine

Only package runtime may reach the goroutine without a call.

| Option | Why not |
|---|---|
| A call for each tick | It makes a tight loop spill its registers. |
| An exported function of the runtime, to be inlined | A package would have to import the runtime, and the go command gives the compiler only the imports that it has seen. |
| A segment prefix, for a word of each thread | The instruction grows by a byte. |
| **Change `name(RIP)` to `offset(R14)` after linking** | Chosen; the two have one length. The prototype found the name in the symbol table, and so could not strip. Now the variable's value marks it, and holds the offset. |

One word serves as both the gate and the test for quiet code: a preemption check arms it, and any gate clears it. So a gate is one comparison, with no store.

## Which entries have gates

All do, except in a short list of files. `TestEveryEntryToTheRuntimeIsGated` follows the compiled runtime from each entry, as a stretch would run it.
With the prototype's list as a start, it found `cheaprand64`, `findObject`, `bootstrapRand`, `cputicks`, `SetTraceback` and some of reflect's helpers ungated. No conformance program had shown any of them.
It sees shared memory only by name or through the goroutine's M.

**A return is an entry too.** The first test missed that, and so did the prototype. A goroutine that was offloaded in a deferred call returned into `gopanic` on its compute thread, and crashed the service: in 2 of 100 rounds of the soak.
Now a gate follows each call that may run a service's code, and the test follows the code after every indirect call.

A binary that is linked with `-checklinkname=0` may call any function of the runtime, so it never offloads.

A wrong guess: if a stretch had no M, the fault from using one could be the gate. But the nil has been loaded by then, and the instruction faults again.

## The serial thread never waits

The prototype spun until a recalled stretch stopped, which a long call into assembly or a crowded host makes long. Now:

- A collection, or anything that stops the world, parks its goroutine until the slots are free.
- A checkpoint has the driver stop offloading, and is taken at the first question with no stretch under way.
- A new itab waits in a list until then.

So a recall needs no event of its own: the check at which a stretch stopped is in its Wakeup.

A fault in a stretch becomes a call of `sigpanic`, which is a gate, and the write barrier takes its own slow path. The prototype saved 344 bytes of registers in every goroutine for those two.

## Reruns

The model does not know a stretch's length until it has run. So its end is two Wakeups. Live they come together. A rerun sends the first at once, reads how many checks were made,
and sends the second when those have had the recorded mean time. A stretch that took over eight times as long as that, and 20 ms more, is taken for a stall of the process. Running each stretch on the serial thread would have made a process that used three cores queue.

## Data races

A peer stores what an offloading process sends, so no other segment needs its replay. That left out replies to outside clients, output, and bodies above TLS. So the log has those too, from a segment's first stretch on.
The parts of a body become events then. As records that answer nothing, they would have come between an answer and the count of checks that follows it.

A mistake: at first every replay with an observer went on past such a divergence. `state` has an observer too, so it showed a raced variable with no warning.

An order from the monitor names a binary, and is reckoned apart from the operator's. As one more order, it would have turned a service that was `off` on again.

[Nor may an answer rest on raced memory](bugs/N-answers-from-raced-memory.md).

## When a process begins to offload

A serial segment replays even with data races, so offload must earn its risk.

| Option | Result |
|---|---|
| Any goroutine that has computed for 1.2 ms while another waits | The first rule. Start-up and background work meet it, so the racy conformance program would have diverged with no request to protect. |
| The driver decides, from CPU time | It knows of stalls. But a rerun that changes the load would keep the recorded decision. |
| **The runtime decides, from slices** | Chosen; see `overload.Need`. Computing must pass 5% of a core by 20 ms, and a request must have shared the thread with it. |

A stall only drains that bucket, and the backlog after one is under 20 ms for a light load and a stall of up to 0.4 s. A step to four cores begins to offload after about 21 ms.
Its queue would also have sent the process to the messages level, so the first stretch forgives the requests that were late until then.

Of the conformance suite's programs, only `computing` and `prometheus` were seen to offload under this rule.

## What it costs

`go run ./bench computing -only core -runs 1 -phase 3s`, three times on a 32-core AMD EPYC virtual machine that had under 0.3% of its CPU stolen. Each call of the desk computes for nominally 5 ms.
No call failed. The benchmark [misread the share of time that was exact](live-path.md#method), here and below. The longest delay was not measured.

| Load | Stock p99, ms | Added at p99, ms: the first 3 s | the next 3 s |
|---|---|---|---|
| A fifth of a core | 10.1 to 12.1 | **2.3, 4.1, 2.5** | **3.5, 3.0**, 1.1 |
| Half a core | 11.9 to 15.4 | -0.2, **2.9**, 0.8 | 1.6, -0.8, -0.8 |
| Two cores | 14.4 to 18.0 | 0.5, -1.0, -3.6 | -4.2, -3.1, -2.1 |
| Four cores | 16.6 to 21.1 | -3.6, -2.9, -7.0 | -2.8, -5.1, -1.3 |

**The lightest load misses the 2 ms.** Its p99 is of only 120 calls, and it was not profiled; nor is it known why stock Go is the slower under more load.
An earlier set had two runs with half of the CPU stolen. At four cores they added 13 to 1,617 ms.

With the rule for when to begin, and `-phase 2s`, three runs on a like machine with 5 to 15% stolen had no call that failed.

| Load | Added at p99, ms: the first 2 s | the next 2 s | Longest call, ms |
|---|---|---|---|
| A fifth of a core | 1.8, **19.8**, 1.3 | -0.2, 1.5, -4.4 | 33 |
| Four cores | -9.4, -3.0, -7.6 | -6.7, -18.4, -6.6 | 34 |

Two changes came with offload, and were not measured apart. A goroutine that has drawn 64 random numbers goes on with ChaCha8, and the passes of `slices.Sort` have no ticks.

## Evidence, and what is next

A missing gate can crash a service, and one was found late. Since that fix the soak's 1,000 rounds have passed with offload forced, with memory compared, at a load average of 90 to 230 on 32 cores.
Of 3,630 of Go's own tests, with offload forced, 3,627 replayed exactly and two had holes. They showed that [the change after linking broke FIPS mode](bugs/N-fips-check-fails.md). `test/ken/chan.go` diverged, and was reported; it has a data race on `randx`.

A missing gate can crash a service, and one was found late. Since that fix, 484 rounds of the soak have passed with offload forced, and so have 432 of Go's own tests, of packages such as sync, context and reflect.
The soak's 1,000 rounds and the whole of Go's own tests [have since been run](bugs/O40-offload-was-not-soaked.md) with `--offload=always`. The fleets have yet to be, with `offload: true`.
**A long handler with no queue misses its 5%.** In three runs of `bench alone` there, sorting was 11, 7 and 8% slower, and a tight loop 131, 67 and 29%. Its other handlers ranged from 46% faster to 31% slower, so that machine was too noisy to judge them.
In a profile of those handlers, preemption checks take 6% of the CPU time, half of it in reading the time-stamp counter. Each tick also costs a load, a store and a taken branch.
A tank of 256 ticks would save three quarters of the first. It was not tried, since a goroutine whose ticks suddenly slow down would then overrun its slice four times as far.

- A segment that diverges ends `reprise replay`, as any does. It could go on, and vouch for the others.
- A process that maps a file does not offload.
- `sync.Pool` is a gate, so `fmt` keeps a goroutine on the serial thread.
- A process returns from the messages level only under 40% of a core, though with offload it could carry more.
