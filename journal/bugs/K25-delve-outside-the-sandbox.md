# K25: Delve reads a window's binary outside the sandbox

State: fixed

**How it showed.** By reading. `state`, `step`, `ui` and `debug` had Delve parse the binary and the memory of a window in the command's own process, and a window may come from anyone. No exploit is known.
**Cause.** Only the replayed process was in the sandbox.
**Fix.** Delve's core reader and its server run in a `sandbox.Worker`: this program again, with no environment, under a seccomp filter that it installs before it reads anything. It can start no program, make no connection, and trace or signal only the replayed process. The parent opens its files for it, from a list, and only for reading, but for the file that the user names to `dump`. That needs no privilege, and holds for root too. Only Delve's terminal, which is a client, stays outside. A window still carries no signature, since nothing relies on one now for safety.
**Test.** `TestDelveReadsAWindowOnlyInsideTheSandbox` in `internal/query/inspect`, `TestAWorkerReachesOnlyWhatItIsGiven` in `internal/replay/sandbox`
**Cost.** One more process for each look at memory. Under a seccomp supervisor, as in some containers, the kernel refuses the filter and memory cannot be looked at (reasoned). Yama's permission to trace a sibling is set, but was not tried on a kernel that has Yama.
**Checked.** The filter was read for a way out: `sendmsg` has only connected streams, and a filtered tracer can neither suspend nor read the replayed process's filter. None was found, but a worker can learn any file's size and dates. `state` and `debug` work for root and for an ordinary user. Under a seccomp supervisor, and with `ptrace` or `process_vm_readv` forbidden, they fail, and now say what to do.
