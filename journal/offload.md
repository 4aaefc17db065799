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

## What it costs

`go run ./bench computing -only core -runs 1 -phase 3s`, three times on a 32-core AMD EPYC virtual machine that had under 0.3% of its CPU stolen. Each call of the desk computes for nominally 5 ms.
Every run was exact throughout, and no call failed. The longest delay was not measured.

| Load | Stock p99, ms | Added at p99, ms: the first 3 s | the next 3 s |
|---|---|---|---|
| A fifth of a core | 10.1 to 12.1 | **2.3, 4.1, 2.5** | **3.5, 3.0**, 1.1 |
| Half a core | 11.9 to 15.4 | -0.2, **2.9**, 0.8 | 1.6, -0.8, -0.8 |
| Two cores | 14.4 to 18.0 | 0.5, -1.0, -3.6 | -4.2, -3.1, -2.1 |
| Four cores | 16.6 to 21.1 | -3.6, -2.9, -7.0 | -2.8, -5.1, -1.3 |

**The lightest load misses the 2 ms.** Its p99 is of only 120 calls, and it was not profiled; nor is it known why stock Go is the slower under more load.
An earlier set had two runs with half of the CPU stolen. At four cores they added 13 to 1,617 ms, and stayed exact, since a starved process does not leave for late requests.

Two changes came with this, and were not measured apart. A goroutine that has drawn 64 random numbers goes on with ChaCha8, and the passes of `slices.Sort` have no ticks.

## Why it is off, and what is next

A missing gate can crash a service, and one was found late. Since that fix, 484 rounds of the soak have passed with offload forced, and so have 432 of Go's own tests, of packages such as sync, context and reflect.
The soak's 1,000 rounds and the whole of Go's own tests [have since been run](bugs/O40-offload-was-not-soaked.md) with `--offload=always`. The fleets have yet to be, with `offload: true`.

- With offload forced, one rerun of a gRPC server on a crowded machine served a fifth of the live number of calls. One mean rate for all stretches is the likely cause.
- A segment that diverges ends `reprise replay`, as any does. It could go on, and vouch for the others.
- `sync.Pool` is a gate, so `fmt` keeps a goroutine on the serial thread.
- A process returns from the messages level only under 40% of a core, though with offload it could carry more.
