# Reading it all, before the release

## The problem

Until the release our reviews had used tools: a picture of the imports, a search for repeated lines, a search for dead code. Every test passed, and 700 windows in a row had replayed exactly.
We guessed that reading every line would be tidying, and find little. So we read all but the tests, the generated code and the page's styles, some 60,000 lines, each package against the design and the glossary.

The guess was wrong. Nothing that the tools had shown was a bug, and reading found these. Each has a test that fails without its fix.

| What was wrong | Why no test had met it |
|---|---|
| One recorder whose clock jumped gave up every window of its cluster ([more](wild-clocks.md)) | We had stepped only wall clocks |
| A cluster with two recorders *hung* could not be read, though with two *dead* it could | A killed process refuses at once. A machine with no power does not |
| An agent that dropped a damaged summary, and was killed before the next, left that time open for ever | It takes two faults within a second |
| The hole for a tag from the future ended early, if a checkpoint was under way or its reader died | The same |
| After `dup2`, a mapping showed another file's writes, to the live service | No program of ours did that |
| `why` called a crash concurrent with the reset that it caused, and a signal with its handling | It knew `kill`, and Go calls `pidfd_send_signal`. The list had been written apart from the shim's |
| A request from outside that was never answered was given its retry's reply | Both had the same descriptor |
| `state` showed memory with no warning, though its segment had diverged further on | Our windows do not diverge |
| `export --mask` let through a value that ran over several lines | Larkspur's do not |
| `pull` replaced any window in its folder, even the only copy | We always pulled into new ones |
| A rerun of a rerun read zeros from a file of unknown size | |
| `down` would read every zero of an undrained image, a sparse file of terabytes | |

Reading did **not** find the [deleted host folder](deleted-folder.md), nor the hole that a [killed first image](hardening.md#the-last-write-of-a-killed-process) made. The outside check did. Neither stands in for the other.

## What became a library's, or was written once

`/proc` is read by prometheus/procfs, and refusals are written by connect. Naming an item by its hash was in seven places, a loop over all cores in seven, and sleeping until a context ends in six.

Binaries were unpacked to a temporary folder only to be copied into memory, and a command that was killed left it behind. We first thought of catching SIGPIPE. With no folder there is nothing to catch, and a window has nothing to close.

## What stays by hand

| | Why |
|---|---|
| Records, ELF headers and system calls, in the shim | It runs beneath the Go runtime, and can import nothing that allocates |
| The flags of `go build` | Package flag must be told of every flag, and we pass on those that we do not know |
| Edits as text, and not as a printed syntax tree | Every line keeps its number, so stack traces and Delve need nothing |
| The search for recursion | It runs for each package with no types, which x/tools' call graphs need |
| The log's entropy coder | One set of odds must serve a host's processes, each of which is read alone ([more](log-format.md)) |
| Packs, beside Pebble | They are the only truth, and a reader must step over damage in their middle |
| The sandbox's vfork and seccomp filter | os/exec has no place for a filter before the program's first instruction |
| Hand-offs by futex in a replay | A channel wakes a second thread |
| `parallel` | An errgroup reports whichever error comes first in time, and a window must always fail in the same way |
| Three ways to replace a file | Keys are synced; stores go through a file system whose power tests can cut; the host folder is not believed after a restart |
| The plots | They are 30 lines of SVG, whose diffs can be read |

## Left as it is

*Part* has two meanings, and the glossary says so. *Mirror* names three things, each within one package. The bare opening or closing of a connection carries no cause in `why`: that would change what every window stores.
