# B3: a sealed window lacks a line that was printed to a pipe or a socket

State: fixed

**Found by** an independent test of the archive.
**How it showed.** A service printed a 5 kB line to a pipe, and was killed once the line had been read. The window was sealed, and replayed as "Exact" with no such line and no mark, in 28 of 40 lives. A plain exit lost short lines to a Unix socket with a slow reader. With no fault, what the reader did next was often stored before the line (B5).
**Cause.** Output was recorded first only if it had at most 4096 bytes and the descriptor polled as ready. A worker made any other write, and it was recorded when it was collected. So was output of over 1 MiB, to a file too.
**Fix.** The driver makes the write itself without blocking (`RWF_NOWAIT` or `MSG_DONTWAIT`), and a worker only polls between tries (`shim/live/pipe_output.go`). A try that may complete the line is recorded first as the whole line, and is amended to Pending if it falls short. So the end of a line never leaves before its record. If the process is killed between tries, the agent adds the line's beginning as unconfirmed; an exit records just the bytes that have left.
Where the kernel has no such write (FIFOs, and pipes on older kernels), the driver writes what is sure to fit. Doing that for a terminal froze the service when its reader lagged, and opening it again without blocking [tore lines](QG1-lines-to-a-terminal-are-torn.md). A pipe that polls as full can still take a few bytes, so after a second's wait there a worker makes the rest of the write. Only its Pending record then comes first, and a death marks it as unconfirmed.
**Rejected.** Leaving the write to a worker, and marking it at death as for a slow file, keeps the late stamp. It also makes `os.Exit` wait for a reader that may never read. Setting `O_NONBLOCK` would change the descriptor for every process that shares it.
**Test.** `TestWhatAReaderGotOfALongLineIsRecorded` in `test/conformance`.
**Cost.** Two events for each time that a line waits for its reader, where there were two in all. A line that fits needs no worker now. Output of over 1 MiB is one system call for each MiB, so another writer's bytes can come between them.

**Left.** [Output that waits for a terminal](N-waiting-output-is-stamped-late.md). That page also has the later fix for FIFOs.
