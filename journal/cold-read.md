# Reading the code cold, before 0.6

## The problem

An engineer who knows the field should be able to read any file alone. A review of 0.5 had found a private dialect instead, and its authors cannot see that.

So a model that had seen none of the code or documents drew twenty of the 1,239 Go files that are not tests (Python's `random.Random(1924).sample` over `git ls-files`), and read each alone.
All judgements here are model-labelled.

## The first twenty

Paths are under `internal/`, but for `bench`.

| File | What it does, from the file alone | What could not be followed |
|---|---|---|
| `rerun/baseline/overload.go` | Finds runs of seconds in which a recorded process was mostly stalled. A rerun cannot be trusted there. | "that of studied lives", tempo, "is no way round" |
| `rerun/simkernel/mapped.go` | Rebuilds mapped pages from recorded ones and the rerun's writes. It ends the rerun at a page that is unknown. | `left`, viewed, `learnViews`, "if q is nil, that is all" |
| `cli/kube.go` | Defines the hidden commands that the Helm chart runs. They make keys, and run the controller and the agent. | "each pod's own" |
| `window/choose.go` | Reduces a planned window to some segments and the senders that they need. The rest become gaps. | "unkept reads can be had", frame, `Heard` |
| `shim/guest/net/reprise_connection.go` | Publishes hashes of recent connections as file locks. It limits their number and rate. | stray and claim, and so the file's purpose |
| `query/decode/body.go` | Decompresses a body that is pushed in parts. It bounds the expansion. | "the first error of each", where `each` is a parameter |
| `window/tables.go` | Encodes and parses a window's index. The numbers are delta-encoded varints. | "less the one before", "who it heard", raises |
| `bench/wait_rerun.go` | Times a rerun and its diff. It checks that repeats give one window. | `parting` |
| `instrument/goroot.go` | Makes a linked GOROOT and an overlay that adds the shim. Both are cached by content. | `theirs` |
| `host/agent/untagged.go` | Remembers recent untagged flows, within limits. It lists them for faults. | "a receipt within the size of a notice", sighting |
| `shim/live/start.go` | Sets up recording, or declines. It also handles exit and fork. | `Hindrance`, `mapAside`, `Wary`, footprints, "comes once" |
| `shim/rpc/session.go` | Hooks a TLS connection before its handshake. Its plaintext is then reported. | "show", and to whom |
| `shim/kernel/kernel_arm64.go` | Translates amd64's system calls to arm64's. It emulates those that are missing. | "before it starts one" |
| `format/logs.go` | Splits a summary's log into chunks by process id. It finds a process's chunk. | runs, "leading" |
| `rerun/simkernel/aliases.go` | Finds answers that would differ if two paths were one folder. It reports each as a doubt. | name for path, "returns p's" |
| `host/collect/keep.go` | Stores images as deltas, and each binary once. It forgets unused binaries. | `keeper`, "has a file cut" |
| `shim/guest/runtime/reprise_sched.go` | Preempts by counting loop ticks, so that a replay finds the same place. It replaces sysmon and idle waits. | tank, tend, heed, spread, stretch |
| `shim/live/compute.go` | Runs offloaded goroutines on other threads. It drains them for a checkpoint. | stretch, "its identity is out of date" |
| `rerun/simkernel/made.go` | Finds lookups that a path made in only one run may have changed. It reports each as a doubt. | makings; sighting, in a second sense |
| `shim/rpc/late.go` | Makes a held message look like a network delay to timeouts. It stops delays from adding up. | who holds it, and why |

Every file could be summarised, and every file had something that had to be guessed. The faults were of three kinds: a metaphor as a name, a pronoun with no noun, and a glossary word with no hint that it is one.

## What changed

Those comments were rewritten, and most of those names. To find the same fault elsewhere, we listed every word that occurs in an identifier, and read the declarations that had an odd one.

| Was | Is |
|---|---|
| patience | timeout, or `outgrowAfter` where it was that setting |
| crew, hire, dismiss | `executor`, `startExecutor`, `shutDown` |
| errand, meddling, punctual | `deferredOp`, `touchesShared`, `strictlyOrdered` |
| mourn, sentenced, invent, fates | `reportUnmetExpectations`, `divergeIfFaultFired`, `simulateNext`, `pendingFaults` |
| heed, tend | apply, handle, update |
| spoil; judge, in the catalog | invalidate; evaluate |
| census | `histogram` in the entropy coder, `descriptorScan` in the shim |
| shelf, volume, utterance, notary | `windowRegistry`, `openWindow`, `eventContent`, `signatureKeys` |
| `mostX`, `leastX` | `maxX`, `minX` |

A rename by rule is not enough. Two constants with *patience* in their names were multipliers, and a third was a span of backlog; "timeout" would have been wrong for all three.

## The second twenty

After the first renames, seed 1939 drew twenty more. The reader was the same, and had read the architecture by then, so this is the weaker test.

| Result | Files |
|---|---|
| Nothing to guess | `test/conformance/programs/plain/races.go`, `examples/demo/main.go`, `query/report/diagram.go`, `shim/abi/allocation.go`, `query/protocols/memcached.go`, `host/hostdir/bookmark.go`, `shim/rpc/socket.go`, `query/verdict/verdict.go`, `pairing/pairing.go`, `window/windowtest/builder.go`, `clockbounds/estimate.go` |
| A name or a comment had to be guessed, and was rewritten | `replay/stored.go`, `web/verdict.go`, `format/message.go`, `links/peers.go`, `rerun/scratch/postgres/transactions.go`, `pairing/headers.go`, `rerun/simkernel/network.go`, `replay/inputs/inputs.go`, `query/trace/origin.go` |

Nine in twenty suggests that some hundreds of files still have such a comment. A search finds metaphors, but only reading finds a pronoun with no noun.
The glossary's words stay (port, question, tape, stretch), as do names that are stored or sent.

## Libraries

| By hand | Now | What it gained and cost, by itself |
|---|---|---|
| Two seccomp programs, with jumps counted by hand | One set of rules on `x/net/bpf` | Old and new gave the same action for 4.7 million generated calls, under five configurations |
| OTLP's JSON | OpenTelemetry's `pdata` | The schema is no longer ours. Encoding takes 14% and 21% more CPU (two runs of `BenchmarkOTLP`, on a busy machine): about 2 µs a span. Requests are still streamed, and we replace invalid UTF-8 first |
| A fixed 200 ms between retries | `cenkalti/backoff`, 100 to 300 ms | Callers do not retry in step; the gain was not measured. The wait does not grow, since that would delay seals after an outage |
| age's file format, when writing | The same | `age.Encrypt` draws a random key for each file. Chunks need a derived one, so that equal chunks get equal names, and a host's cached frames share one. The library does all decryption |

## Dead and repeated code

`deadcode -test`, with every build tag of the tests, found no unreachable function outside the shim and generated code. It cannot follow the shim's overlay, so there we counted each name's uses, and found two unused constants.
We read the comments that name an old release. Nearly all are about stored data or an upgrade from 0.5, and we removed none of that code.

A search for repeated lines found little. The repeat that mattered shared no line: `trace` and `export` each parsed `traceparent`, and disagreed on invalid headers. There is one parser now.

Four of the simulation's planted bugs quoted code that had since moved, and so could not be planted. Only the longest tier of tests would have said so. Planted again, they were caught after 1, 3, 206 and 1,950 seeds.

## Files as people type them

We rewrote the documented config, two topologies, two fault plans and a list of scratch stores in 151 ways, such as other line ends, other encodings and pasted text.
None crashed, and each of the 42 refusals named its line and cause. The only changed results were a folder or a service that had been given another name.
