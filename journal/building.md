# Getting the shim into a build

## The problem

The runtime, net/http and grpc-go must change, and every package needs ticks, with no file of theirs touched and Go's cache still working.

| Option | Verdict |
|---|---|
| A patched copy of Go | One for each release, and it does nothing for modules. |
| `-overlay` alone | May not touch the module cache, and we would have to list and rewrite every package before each build. |
| `-toolexec` alone | The go command has already resolved imports, so the runtime could not gain packages. |
| **Both** | Chosen: an overlay for the standard library, and `-toolexec` for the rest. |

The overlay is laid on a mirror of GOROOT made of links. A toolchain that GOTOOLCHAIN fetched lives in the module cache, and the
assembler is run in a package's folder, which must therefore exist. Names in the binary are still those of the real GOROOT.

Go's cache is keyed by a hash of the rewriter and of the edits to modules, not of the reprise binary. So an upgrade that leaves those
alone rebuilds nothing.

## What went wrong

- After `#line 1`, the assembler calls the next line 0. A test now compares a stack trace with that of a stock build.
- Go 1.27's linker refuses references from assembly to the runtime, unless the runtime marks them with `go:linkname`.
- With `-gcflags=all=-N -l`, the way to the port overflowed the nosplit limit. Those packages are now always optimized.

## What it costs

A small HTTP and gRPC program with an empty cache took 96 s of CPU, against 77 for `go build`; with nothing changed, 0.5 s. (One run, on a
very busy machine.) About 30 ms for each package is only reprise starting, much of it in the initializers of the etcd that it embeds. A small
separate program would save that, at the price of no longer being one binary.
